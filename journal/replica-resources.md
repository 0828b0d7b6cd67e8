# A replica's memory, cores and disk

## Problem

A 30 GiB model got its replicas killed for lack of memory, and its publication failed on one full disk while the others had
41 GiB free. One 8,000-token check delayed another model for 59 s. Evidence above 256 MiB was dropped.

## Decisions

| Cause | Change | Rejected |
|---|---|---|
| No default memory limit; the limit counted only loaded weights. | The default comes from the cgroup. A check reserves the file being loaded and its float64 working memory. A retry counts in the queue, because it holds a second copy of the tensors. | |
| One thread by default, one batch per block, and no preemption. | Holders share a block. Models take turns, and a batch stops holding its core's slot after 0.25 s. | A thread per model: short batches would contend for the GIL. |
| One model could fill the queue, and all of a gateway's calls. | Limits per model. | |
| A gateway treated a backlog as a failure, and sent the same job to the second replica. | It waits while the replica answers the model's other calls. | |
| Rendezvous hashing ignores disk space. | A replica records the blocks that it declines, and hashing skips it for those. | Weighted or bounded-load hashing: an upgrade could move both copies of a block at once, and a restarted replica no longer seeds its former share. |
| A blob is at most 256 MiB. | Larger evidence stays on the replica's disk. | Larger blobs: 26 convictions of 8,000 tokens at hidden size 5,120 would fill the store's 8 GiB. |

The rejected options were reasoned about, not built.

A span is replayed by the gateway, one block per call, because no replica holds all blocks. That sends each inner edge over
the network twice, but needs no calls between replicas, and reuses the retries of single checks.

## The cost of a check

`OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.cost KIND TOKEN_COUNT...`, on one core of a busy machine:

| Block | Tokens | CPU ms to pass, 3 runs | Peak MB to convict at the last position | Reserved MB |
|---|---|---|---|---|
| `tiny` | 28 | 0.5 to 0.6 | 1.3 | 1.7 |
| `tiny` | 1,366 | 28 to 30 | 13 | 26 |
| `tiny` | 4,000 | 117 to 140 | 34 | 64 |
| `small` | 1,366 | 92 to 94 | 29 | 53 |

Replicas had spent 270 to 420 ms per `full` request after `short` traffic, against 30 ms at the draw rate of 8%. Checking every
job would cost 30 / 0.08 = 375 ms. The likely cause is probation, not the judge: it draws at `1.5 * tokens / (tokens + stake)`,
which is 1 for a job of 1,366 tokens until the member has a stake of 683 at that gateway, or 24 `short` jobs. This is
arithmetic; the draws of that run were not counted. The 30 GiB model was not run again.

## Slow, paused and dead replicas under load

`python -m benchmarks.replica_faults -- --standin-count 3 --replicas 6` stops both holders of one block: 30 members, one gateway
and 4 cores, one run per row. One model has no other holder. The other two lose one holder of some blocks.

| Fault and load | Build | Refused: the affected model | The other two | Peak MiB: gateway, replica | First metric |
|---|---|---|---|---|---|
| 100 times slower, `short` 100/s, 50 s | Before | 0 of 960 | 0 of 4,040 | 60, 102 | None; no check was late |
| Paused, the same | Before | 1,826 of 2,113 | 0 of 2,887 | 71, 107 | `replica_unresponsive`, 10 s |
| Killed, the same | Before | 1,837 of 2,168 | 0 of 2,832 | 74, 109 | `replica_unresponsive`, 4 s |
| 400 times slower, `medium` 40/s, 70 s | Before | 359 of 1,015 | 0 of 1,785 | 81, 122 | `replica_backlog`, 15 s |
| 400 times slower, `short` 400/s, 60 s | Before | 8,235 of 9,836 | **1,237 of 14,164** | 85, 114 | `replica_unresponsive`, 12 s |
| The same | `4471152` | 8,711 of 9,798 | 0 of 14,202 | 78, 122 | `replica_backlog`, 15 s |

Another co-op shared the cores during part of the fifth row, which may explain some of its refusals; but its status showed the
slow replicas 14 s behind on all three models. `shardex status` named the replicas whenever a metric did, and so did the page
in Chromium during the kill.

A gateway stayed with a slow holder for as long as it answered anything, and preferred the other only at a backlog of 5 s. A busy
member's window fills sooner. A call that is 0.5 s late now moves to a holder that has no backlog for the model, and that holder
is preferred for 30 s. If both are behind, nothing moves, so overload does not double the work.

Two inaccuracies remain. `replica_backlog` lists every model that waits at the replica, even one whose calls have moved. For up
to 2 s after a replica returns, the status blames the oldest check on a member's evidence.

The four checks of one 8,000-token SmolLM2-135M prompt used 3.7 of 4 cores for 8 s. In another run, all 3,821 requests to a second
model succeeded during such a prompt and the 70 s after it.

## Bursts and lost sites

After the loss of a site, 12 replicas had 5,400 extra checks, and were busy for 40 s. Gateways logged hundreds of timeouts of replicas that were running, and members waited for their adopted checks behind all others.

`python -m benchmarks.replica_pool` reproduces the timeouts in virtual time. A trace of the slowest checks showed the cause. A backlog is the age of the oldest call and arrives a second late, so every waiting call of every gateway
moved to the one spare that looked idle, which then had 15 s of work.

| Change | Its own effect, with one seed |
|---|---|
| Probes do not wait for one another, one failed probe avoids a replica, and a block has up to 8 spares | A site's loss, 30 replicas: the longest check fell from 12.5 to 9.6 s. |
| A substitute for two lost holders | A random third of 30 replicas: 10.6 s. Before, some checks had no verdict after 120 s. |
| A late call moves only to a holder with no backlog of any model | An overload of 30%: 1.02 to 1.03 computations per check, from 1.04 to 1.06. |
| A gateway moves no call to a replica that has 2 MB of its calls | A tenth of the members, 30 replicas: 19.5 to 13.1 s, where the replicas' speed allows 12. Calls per check fell from 1.78 to 1.25. |
| Checks that pause a member go first | 18 replicas: the p90 of adopted checks fell from 9.0 to 3.1 s, and their p99 from 16.5 to 5.7 s. |

Together, with 154 gateways, 70 replicas, 40 models and 1,090 checks/s (650 at a site's loss), `--duration-s 20` and seed 0:

| Fault | p99 and longest check before, s | After |
|---|---|---|
| None | 1.7, 2.9 | 1.8, 3.6 |
| 7 replicas at a third of their speed | 1.9, 3.7 | 2.1, 3.9 |
| 7 replicas silent | 3.7, 9.5 | 2.0, 6.0 |
| A site silent, with its adopted checks and closes | 16.3, 18.7 | 8.3, 10.4 |
| The p90 and p99 of those adopted checks | 11.7, 16.8 | 3.2, 4.3 |
| Half of all jobs end at once | 18.8, 24.8 | 14.7, 17.1 |

The simulation has no audit windows and no downloads, so it shows no refusals. Real processes ran once, on 4 cores: `replica_faults --site --faults pause --workload medium --rate 25 --duration-s 45 --delay-s 8` with
60 members, 3 gateways and 6 replicas. None of 1,125 requests was refused, and no check was older than 1 s. 96 requests of the paused gateway's model were late.

At full size (`ffb17c7d`), the oldest check was 7 s after a replica machine was cut off, 25 s after a gateway machine, and 29 s after a tenth of the members. It reached **48 s** while one machine of each role was slowed.
The slowed replicas were not the cause: they kept up, and caused at most one timeout. The co-op's oldest check was 6 s old 30 s into the fault, and 35 s old 10 s later. So those checks entered the ledger already old,
presumably as late records of the slowed gateways, whose store calls timed out and which were fenced 14 times.

The replicas' memory was level until the members' loss, and then stayed 37% higher. Each withdrawn job left a reference cycle through its error's traceback, with its tensors, until a full collection. That cycle is gone; its share of the 37% was not measured.

**What failed.** Taking spares at half of the holders' backlog, instead of a quarter, gained nothing. The first priority rule lapsed when an urgent model had started no batch for 0.25 s, which also happened while it merely waited for a core.

**Left.** The busiest replica still judges twice the mean, because a block's checks prefer its first holder until that is late.
