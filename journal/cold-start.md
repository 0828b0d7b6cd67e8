# A new co-op under load refused requests

`benchmarks/inference.py short:2000:10 short:6000:10` on a new co-op of 750 members, 12 gateways and 2 replicas, on 32 vCPUs.
Three alternating runs:

| | `1cf7ee6` | `5bc50cf` |
|---|---|---|
| First phase, on time | 99.5, 99.5, 99.9% | 55, 65, 71% |
| Its oldest check | | 12, 10, 11 s |
| Second phase, on time/s | 1,977, 2,460, 2,878 | 515, 2,786, 2,742 |

Nearly all misses are refusals. In the run with 515/s, the oldest check reached 31 s.

## The search

Every member is on probation, so 15 to 21% of jobs are checked. Each replica then uses about one core, as it did at `1cf7ee6`, and its
profile is ordinary judging. But a window without stake is now 64 jobs over all gateways, not 400, so a backlog stops members sooner.

The suspected loop: a full window diverts jobs to holders with no stake, which adds checks and divides batches.
A run with 68% on time had 12.7% of its jobs escalated, and one with 95% had 6.6%.

| Single runs of the first phase | On time |
|---|---|
| `25dcf90` | 95% |
| `6b8ef7c`, `4471152`, `5bc101e` | 87, 88, 91% |
| `c6e33ef` and `adc761c`, which change only span checks and a test tool | 72, 71% |
| `164bede` | 66% |
| The same with one thread per replica; the guess was contention for the GIL | 64% |
| The same, moving a late check only to a replica with no backlog in any model; the guess was duplicated work | 68% |

A bisection therefore ended at `c6e33ef`, with no plausible mechanism. It had measured noise: the loop amplifies any delay.

## The cause

The loop was real. A run with 50% on time had 11,594 escalations beside 4,708 random checks, where probation should add 2.5 per
identity. A gateway knew only its own jobs and the ledger's standing, which is seconds old. So each of 12 gateways ran its own
probation, and divided a twelfth of the stake by 12 for the window.

Single runs of `short:2000:10` in a new co-op, on a shared Zen 5 VM:

| Change | On time | Escalations | Oldest check | Replica CPU ms per request |
|---|---|---|---|---|
| None, on 32 and on 28 vCPUs | 84, 50% | 8,407; 11,594 | 6.2, 12.2 s | 1.05, 1.91 |
| Gateways report durable credit to each other every 0.25 s | 98% | 2,911 | 3.1 s | 0.73 |
| Also the two changes below | 94% | 4,049 | 2.5 s | 0.79 |
| Also members at niceness 10, and other changes of that day | 100% | 1,793 | 3.7 s | 0.48 |

Reports end by themselves: a member is reported only while its recent credit exceeds its standing. Multiplying a gateway's own
share by the number of gateways needs no message, but overstates the stake of a member that only one gateway uses.

- **A job under 2 MiB is signed only after a mismatch.** That removes one of a check's three calls to its member, which hashed both
  edges again to sign. The gateway pauses the member until the signed verdict, which the replica answers from its cache.
- **A replica summed the sizes of its 240 blocks twice per batch,** and rebuilt a layout and a task for each: a fifth of its profile.

In two co-ops that ran at once, past probation, replicas then used 13, 5 and 8% less CPU on `short`, and members 5, 3 and 3% less.
The two changes were not separated from each other, nor from the day's other changes.

## Result

`short:2000:10 short:6000:15`, three alternating runs on an otherwise idle 32-vCPU VM without AVX-512:

| | `1cf7ee6` | `9bdf26b` |
|---|---|---|
| First phase, on time | 97.4, 98.0, 98.5% | 100, 100, 98.6% |
| Its first token p99, ms | 832, 680, 474 | 270, 219, 359 |
| Second phase, on time/s | 2,558, 2,392, 2,377 | 2,716, 2,581, 3,190 |
| Its late requests | 0, 23, 0 | 32, 440, 6 |

Not tried: a compiled score, which is about a quarter of a small check's cost, and several jobs per call to a replica.
