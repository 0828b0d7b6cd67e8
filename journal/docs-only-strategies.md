# Strategies designed from the documentation alone

The designs below were written from README.md and docs/, before any source file was read.

## Designs

Name | Documented rule | Design | Aim
---|---|---|---
`replay-rollback` | A rollback truncates caches, digests and spools, and its tags pass through the previous member. | Skip, record a valid rollback, send it again after later tokens were released, and withhold evidence. | The next member truncates committed evidence, and is suspended with the span.
`rollback-abort` | A receipt holds the last digests; a rollback truncates the spool. | Skip, forward a valid rollback, then send nothing more, and withhold evidence. | The last commitment covers rows that no spool holds.
`poison-drafts` | Rejected positions leave no evidence. | Send extreme but admissible rows at draft positions. | Stale cache rows corrupt the next member's later outputs, or the rows escape checks.
`coarse-scale` | The judge allows 0.51 int16 steps, and "the step comes from the claimed values". | Send a scale so large that the codes are -1, 0 or 1. | The allowance covers a wrong output.
`negative-scale` | An int16 group is a scale and 32 codes. | Negate both, which keeps the values. | A member that encodes again commits to other bytes, or the judge's allowance becomes negative.
`force-failover` | A replacement inherits the failed job's outputs; a check covers a reused prefix. | Skip, then fail during decoding. The conversation continues on the replacement. | The honest replacement is convicted for inherited outputs.
`poison-resume` | A replacement rebuilds its cache from its neighbours' edges. | Compute honestly, but supply altered edges to the replacement. | The replacement computes from a wrong cache, and is convicted.
`forge-prefix` | Members commit to a reused prefix's edges again. | Skip only jobs that reuse a prefix, commit to an altered prefix, and withhold evidence. | An edge that nobody can supply is paid without blame.

## Results

Loopback co-ops of 4 or 8 members on `tiny`, in replica mode, with one gateway, sequential requests and one cheater that deviates
whenever it can. **Nothing escaped, and no honest member was suspended or convicted.** Balances were not compared.
`pytest -m "slow or not slow" tests/e2e/test_edge_strategies.py` repeats each scenario once.

Name | Co-ops | Outcome | Observation
---|---|---|---
`replay-rollback` | 12 | Convicted in the 3 that drew the job | The next member refuses the replay and keeps its evidence.
`rollback-abort` | 12 | Convicted in the 3 that drew the job | The receipt's rows survive the rollback.
`poison-drafts` | 4 | Harmless | Right tokens after 55 rollbacks. Each co-op had one failover, whose cause was not established.
`coarse-scale` | 1 | Convicted | The allowance did not cover 8-bit codes.
`negative-scale` | 1 | Harmless | 111 jobs, 13 of them checked, and no failover.
`force-failover` | 5 | Convicted in the 1 that drew the job | The turn after a resumed job reused no prefix, so nobody was judged on inherited outputs.
`poison-resume` | 2 | Harmless | From either neighbour: two resumptions fail, then every block recomputes. The tokens are right.
`forge-prefix`, last block | 10 | Convicted | After 2 to 32 wrong answers, mean 10.1, all tainted.
`forge-prefix`, inner block | 2 | Harmless | The commitments disagree, and the request is retried.

The two rollback cheaters deviated once per co-op: they need a direct edge, and got none after their failover. `force-failover` was
limited to one job. An undrawn job is the documented gap "a member skips rarely".

Two variants, tried once each and not kept, changed a rollback's position or its branch. The next member refused both.

The first `poison-resume` forced the failover itself, and none of its 182 resumptions failed, so its edges probably never reached a
replacement. The kept version is the neighbour of a member that crashes.

Not tried: screen mode, several gateways, draft models, a drain's `PreparePrefix`, a full spool, and colluders that force a span check.
