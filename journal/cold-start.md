# A new co-op under load refuses requests (unresolved)

`benchmarks/inference.py short:2000:10 short:6000:10` on a new co-op of 750 members, 12 gateways and 2 replicas, on 32 vCPUs.
Three alternating runs:

| | `1cf7ee6` | `5bc50cf` |
|---|---|---|
| First phase, on time | 99.5, 99.5, 99.9% | 55, 65, 71% |
| Its oldest check | | 12, 10, 11 s |
| Second phase, on time/s | 1,977, 2,460, 2,878 | 515, 2,786, 2,742 |

Nearly all misses are refusals. In the run with 515/s, the oldest check reached 31 s.

## What is known

Every member is on probation, so 15 to 21% of jobs are checked. Each replica then uses about one core, as it did at `1cf7ee6`, and its
profile is ordinary judging. But a window without stake is now 64 jobs over all gateways, not 400, so a backlog stops members sooner.

The likely loop, which was not confirmed: a full window diverts jobs to holders with no stake, which adds checks and divides batches.
A run with 68% on time had 12.7% of its jobs escalated, and one with 95% had 6.6%.

| Single runs of the first phase | On time |
|---|---|
| `25dcf90` | 95% |
| `6b8ef7c`, `4471152`, `5bc101e` | 87, 88, 91% |
| `c6e33ef` and `adc761c`, which change only span checks and a test tool | 72, 71% |
| `164bede` | 66% |
| The same with one thread per replica; the guess was contention for the GIL | 64% |
| The same, moving a late check only to a replica with no backlog in any model; the guess was duplicated work | 68% |

A bisection therefore ended at `c6e33ef`, with no plausible mechanism; repeat it with alternating runs. Not tried: a compiled score, several jobs per call to a replica, more replicas, and sharing
stakes between gateways sooner than the ledger's checkpoint does.
