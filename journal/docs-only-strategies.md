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
`bequeath` | A replacement inherits the failed job's outputs; a check covers a reused prefix. | Skip, then fail during decoding. The conversation continues on the replacement. | The honest replacement is convicted for inherited outputs.
`poison-resume` | A replacement rebuilds its cache from its neighbours' edges. | Compute honestly, but supply altered edges to the replacement. | The replacement computes from a wrong cache, and is convicted.
`forge-prefix` | Members commit to a reused prefix's edges again. | Skip only jobs that reuse a prefix, commit to an altered prefix, and withhold evidence. | An edge that nobody can supply is paid without blame.
