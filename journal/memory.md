# Memory under a steady load

## Problem

In a 30-minute soak at `2f2fa7d` or shortly before, members, gateways and coordinators gained 0.04 to 0.2 MiB per minute in
the second half. A thread in each node then sampled object counts, container sizes, `mallinfo2` and tracemalloc every two
minutes, and `/proc/PID/smaps` showed which mappings grew. The guess was a leak of Python objects; none was found.

| Cause | Evidence | Change |
|---|---|---|
| A failed request was cyclic garbage: error, traceback, frame, error. Gateways collect only every 50,000 allocations. | In an overloaded run, a gateway held 9,384 tracebacks with their requests, and grew from 58 to 78 MiB. | The traceback is dropped once the error is encoded. A later overloaded run held 51 to 53 MiB, with fewer refusals, so the two are not comparable. |
| Free pages stay in the heap. | A coordinator's allocated bytes rose by 1 MiB in 8 minutes, and its free bytes by 3.4. | `malloc_trim` every 30 s. |
| Each thread gets an arena, whose free top `malloc_trim` does not release. | The settler had 21 arenas, many of 1.2 MiB, 20 MiB in all. A replica had 30, with 18 MiB. | Services use two arenas. |
| Bounded structures fill. | A replica's 4,096 cached verdicts; 300 points of history. | None. |

An idle HTTP connection also kept its last request's body, which is now not stored on the request.

## Results

`python -m benchmarks.memory_soak -- --standin-count 3 --members 45 --gateways 2 --store etcd`, 100 requests/s on 3 cores,
one run each. Anonymous RSS in MiB; a coordinator includes its settler process.

| Build | Minute | Member | Gateway | Coordinator | Replica |
|---|---|---|---|---|---|
| Tracebacks and trimming (`62b6494`), stopped at minute 21 | 6 | 30.2 | 59.0 | 66.4 | 53.8 |
| | 21 | 30.3 | 59.6 | 70.0 | 55.6 |
| And two arenas (`5b36775`) | 6 | 29.8 | 57.6 | 58.4 | 50.7 |
| | 21 | 29.9 | 57.6 | 60.4 | 51.7 |
| | 30 | 30.0 | 57.7 | 60.8 | 53.2 |

Other changes landed between the two builds, and trimming was not measured alone. Coordinators still gained 0.05 MiB per
minute in the second half, and replicas 0.07.

## The remaining growth of coordinators and replicas

The same soak ran at `222dc2b` with a thread in each service that logged `mallinfo2`, `sys.getallocatedblocks` and `smaps`
every 20 s, and for 15 minutes with tracemalloc. The thread had an arena of its own, which production lacks. Over minutes 15
to 30, the two replicas gained 0.12 and 0.08 MiB per minute, and the coordinators with their settlers 0.02 and 0.03.

| Cause | Evidence | Change, and its own gain |
|---|---|---|
| The second arena keeps its high-water mark. `malloc_trim` skips its top, and `free` trims only above the raised threshold of 16 MiB. | From minute 15 to 30, a replica's allocated bytes rose by 0.4 MiB and its main heap not at all, but its second arena went from 5.4 to 7.2 MiB. | One arena (`09d1ab8`). After a thread frees 6 MiB, RSS stays 3.6 MiB higher with two arenas, and less than 1 MiB with one. |
| **Unbounded on Python 3.12:** `pathlib` interns each segment name, and 3.12 never frees an interned string. | 100,000 names keep 15.7 MiB on 3.12.1, and 0.4 MiB on 3.11.7 and 3.13.0. On 3.11, the churn made the settler's intern table grow by 0.5 MiB in one step, near minute 13. | Segment paths are strings (`ce7e691`). On 3.12 that saves 164 bytes per segment, or 2.7 MiB a day at one segment every 5 s. |
| The verdict cache held receipts and futures. | It filled in 3 minutes on one replica, and in 7 on the other. | It maps a digest to a verdict (`060372a`). When full, it takes 1.1 MiB instead of 3.8, and stays there through 40,960 verdicts. |
| A block keeps a workspace for each row count up to 8, and a replica rarely sees such short batches. | tracemalloc's only steady growth on a replica with a full cache: about 0.04 MiB per minute at minutes 8 to 12. | None. All eight take 0.2 MiB per block and thread, so 2.4 MiB per thread for the 12 blocks. |
| The settlement leader's tranches fill. | 0.4 MiB, constant from minute 4. | None. |
| CPython's free lists of tuples fill, at 2,000 per length. | See below. | None. |
| etcd's memory rises for 7 to 9 minutes, and then moves in a sawtooth. | One-minute means of 180 to 260 MiB at 100 requests/s, and of 400 to 560 at 300. The raft log, compacted every 5,000 entries, is the likely cause. | None. |

Wrong guesses:

- tracemalloc showed one more 88-byte block for each gRPC call, which looked like a leak in grpcio. It is the free list of
  6-tuples: against etcd, the count stops at 2,000 and stays there through 8,000 calls. A Python gRPC server did not
  reproduce it.
- One arena seemed to slow four judging threads by 13 to 33% in the first three alternating pairs (`small` stand-in, batches
  of 32 probes, 4 cores). Over 20 pairs the medians are 2,736 jobs/s with one arena (1,862 to 3,909), and 2,755 with two
  (2,020 to 3,593). The cost to a gateway was not measured.
- The earlier slopes were differences of two means of six samples. A replica's RSS moves by 4 MiB between two trims, so the
  benchmark now samples every 0.7 s and fits a line.

Under `shardex up`, the thread that waits for the launcher starts before `limit_heap_arenas`, and creates an arena that later
threads share. The second run below also moves that call ahead of the thread, in `cli/node_main.py`. The soak shows no gain
in slope from that alone, and the levels depend on which replica receives which blocks.

The first two runs ran at the same time on 4 cores, without a probe. The third ran alone with the probe, archiving every 1 s
and scanning every 3 s. Anonymous RSS in MiB, as the mean of three minutes; growth in MiB per minute over the second half,
with its standard error.

| Build and load | Minute | Member | Gateway | Coordinator | Replica | Store node |
|---|---|---|---|---|---|---|
| `bcf9639`, 100/s, 99.99% on time | 6 | 30.5 | 59.6 | 57.6 | 47.0 | 205 |
| | 15 | 30.6 | 59.6 | 58.4 | 48.5 | 239 |
| | 24 | 30.5 | 59.6 | 58.5 | 49.0 | 259 |
| | 30 | 30.4 | 59.7 | 58.7 | 49.0 | 233 |
| | Growth | -0.010 (0.005) | -0.002 (0.007) | 0.018 (0.008) | 0.030 (0.015) | -1.7 (1.1) |
| With the earlier call, 100/s, 99.93% on time | 6 | 30.4 | 59.5 | 57.5 | 46.4 | 210 |
| | 15 | 30.5 | 59.5 | 58.4 | 47.4 | 234 |
| | 24 | 30.5 | 59.6 | 58.6 | 47.5 | 259 |
| | 30 | 30.5 | 59.6 | 58.8 | 48.0 | 241 |
| | Growth | -0.006 (0.005) | -0.005 (0.011) | 0.021 (0.011) | 0.040 (0.012) | -0.9 (1.0) |
| With the earlier call, 300/s, 99.25% on time | 6 | 34.1 | 71.3 | 60.3 | 49.0 | 380 |
| | 12 | 33.8 | 71.1 | 61.0 | 49.0 | 519 |
| | 15 | 33.9 | 71.1 | 61.0 | 49.0 | 490 |
| | 18 | 33.7 | 71.0 | 60.9 | 49.5 | 485 |
| | Growth | -0.022 (0.019) | -0.021 (0.009) | -0.018 (0.014) | 0.071 (0.040) | -8.6 (6.7) |

With the same fit, the replicas' slope fell from 0.10 to 0.03 or 0.04. The coordinators' stayed at 0.02, so the earlier 0.05
was probably noise. Neither is zero. At 300 requests/s, coordinators stop at 61 MiB, and replicas hold 49 MiB for 12 minutes
before a rise of 0.5. The workspaces fit the replicas' remaining slope, but no run without them confirms it. A coordinator
that does not settle still gains about 50 Python blocks, or 0.005 MiB, per minute. Part of that appears to be the free list of
9-tuples (`refresh_tables`), which would be full after 75 minutes; no run was that long.

## Growth under `full` traffic

At `7ead16b`, members, gateways and the store grew by 5 to 6% between the last two quarters of `full:30:600`. The same probe in a
co-op of 110 members again found no leak. A paced chain moves to other members every 300 s, so a 10-minute run keeps reaching
members and connections that were never used, and each kept its high-water mark.

| Cause | Evidence | Change |
|---|---|---|
| An idle member kept 4 MiB of KV pages and a workspace of 1.5 MiB. | `smaps` of a member. | Both are released every 30 s (`b98cab2`). |
| A connection's two TLS buffers never shrink. | One 700 kB call grew each end by 125 KiB. | Slices of one record: 39 KiB (`335a7fc`). Such calls cost 1.5 to 2.0 CPU ms per MB, against 1.7 to 2.1. Half a record gave 18 KiB, but 2.6 to 2.8 ms. |
| etcd's log in memory swung between 5,000 and 10,000 entries. | Its heap grew linearly for 10 minutes. | `snapshot-count=500` (`1fa41b2`). Its CPU cost was not measured at a high rate. |
| A long `tiny` prompt's KV cache was retained for 30 minutes. | Computed from 12 schedules of `full:30:600`: 290 to 670 MiB more in the last quarter. | Retention follows the work saved per byte (`569bf2b`): 2 minutes for `tiny`, and about 30 for real models. |

`python benchmarks/inference.py PHASE -- --standin-count 8 --members 150 --gateways 4 --store etcd` on 4 cores, with a fixed seed,
one run each. Growth between the last two quarters:

| Build and phase | On time | Members | Gateways | Store | PSS afterwards, MiB: member, gateway |
|---|---|---|---|---|---|
| `b243471`, `full:3:600` | 77% | 2.9% | 2.4% | 11.8% | 28.7, 87 |
| The first three changes, at the same time on the same cores | 75% | 6.4% | 2.0% | 5.7% | 23.6, 78 |
| The first three changes, `full:5:600` | 99.97% | 10.9% | 3.5% | 5.9% | 27.4, 76 |
| `569bf2b`, with the third quarter's arrival times and lengths in every quarter | 100% | -0.5% | 0.4% | 6.3% | 19.4, 73 |

The first pair overloaded its cores, so only its last column compares the builds. In the third run, the schedule itself holds
300 MiB more KV cache in its last quarter, which is 8% of the members' memory; at 30 requests/s that difference is at most 730 MiB.
The fourth run removes it, and so is an experiment, not a sustained rate. The old build was not run that way.

The store still fails here. etcd 3.4 and 3.5 always keep 5,000 entries, and at this co-op's 13 entries/s those take 7 minutes to
fill. More gateways should fill them sooner. These runs do not show whether 750 members level off.

## A quarter of the co-op, for ten minutes

`python benchmarks/inference.py PHASE --check-fraction 0.003 -- --standin-count 10 --members 188 --gateways 3 --store etcd --behavior 2:skip=0.05`
on 8-core VMs, one run each unless more are listed. A temporary task in each node logged its page pool, prefixes, spool and heap. Figures are MiB
for a whole role. The definition of *sustained* did not change.

### The store

At `cf87353`, `short:600:600` was sustained, and `full:8:600` failed only because the store grew by 7%.

**The wrong guess was that etcd's 5,000 Raft entries were still filling.** They were full after 250 s, but over 25 minutes the three
heaps kept growing: 233, 278, 313 and 336 around minutes 6, 11, 16 and 21. A heap profile showed that the entries themselves grew, and the WAL showed
which: the checkpoint, written every second, went from 8 to 35 kB. It lists a member's pending credit in batches of 10 jobs, up to 2,000 jobs, so
at this rate it would have grown for two hours. etcd holds the last 250 checkpoints, and Go's collector doubles that.

A settlement batch now has one job per 2 members instead of per 24, still between 10 and 250 (`01e131e`). Credit therefore settles up to 188
jobs late here, and up to 500 from 500 members on, as it already did at 6,000. Co-ops of up to 20 members are unchanged.

| Store growth between the last two quarters | Before | After |
|---|---|---|
| `full:8:600`, one seed | 7%, 5.8% | 1.4% |
| `full:8:600`, random seeds | | 4.0%, 3.6%, 3.8% |
| `short:80:600` with 12 gateways, one seed | 4.6%; peak 499 | 4.2%; peak 400 |

With three gateways, the heaps still gain about 1 MiB per node and minute at minute 10, and I made no longer run after the change. With 12, they stayed at 240 to 245 for 250 s, and then at 266 to 269. At that step the unreleased jobs rose by 12% too, so I attribute it to
a popular model with more blocks. The store's memory follows the recent receipts per second, and a run can still exceed 5% by chance.

| Tried | Result |
|---|---|
| `GOGC=30` | Peaks of 303 instead of 388 for `full`, and 1,228 instead of 1,826 for `short`. Growth was 2.7% at 8/s but 5.1% at 12/s. Store CPU ms per `short` request, alternately: 0.57, 0.63, 0.62 against 0.68, 0.55, 0.49; 7 to 13% more relative to the gateways'. Not adopted; an operator can set it. |
| Evidence blobs in parts of 64 KiB instead of 1 MiB | A conviction steps the memory up. After a blob of 1.5 MB: +15 and +3, against +14 and +38. Not adopted, because 256 MiB would take 4,096 round trips. |

### Members

| Cause | Evidence | Change, and its own gain |
|---|---|---|
| Retained prefixes | Under `mixed:4+60:20+400` they held 4,217 after 5 minutes, and the members 14,905, still rising. An 8,000-token `tiny` prompt was just above the threshold of 10^10 multiplications. | The threshold is 2 x 10^10 (`e9d6481`): 148 tokens of a 135M model, and more than `tiny`'s context. Such `tiny` streams also lose resumed failover. With the next change, the members stayed at 8,300 to 8,700. |
| Free KV pages inside huge pages | Under `full:8:600`, at minute 6, 1,820 were in use, 360 spare and 1,017 free but pinned by other pages. | A growing sequence moves its pages down (`180d489`). With the same seed: 1,795, 281 and 409; the members' peak fell from 8,206 to 6,936, and their CPU was 351 and 348 ms per request. |
| Exit | Finalizing the interpreter copied the pages that forked members share: 4,458 rose to 12,006 as the co-op stopped. | They skip it (`4727474`). 24 members peak at 533 instead of 817. |

What remains is 21 to 25 per idle member, of which about 13 are pages copied after the fork, and 1.3 to 1.5 times the live KV cache.
Prefixes of larger models may still fill `max_job_memory_bytes`, which `shardex up` sets to at least 256 MiB per member.

Live KV memory fluctuates. Its 50 s means ranged from 1,250 to 1,840 at a constant 8/s. One run with 12 gateways failed on it, at +9.6%, because
its live KV cache quadrupled in the last quarter. I did not subtract it: that would also hide a growing backlog. Computed from 200 schedules, with
0.12 s per token, a factor of 1.4 and no leak, the members exceed 5% in 10% of runs here, and in 0.5% and 3.5% of runs on 750 members at 30/s and 60/s.

### Gateways

The collector's threshold of 50,000 objects was never reached under a steady load, so no cycle was ever freed. Under `mixed`, some refused requests
stayed with their prompts; `2f58e7e` removed that cycle as a side effect. Closed connections are cycles too, so a gateway now collects every minute
(`fcc29c4`). That was not measured alone. [Large edges](large-evidence.md#edges-on-the-gateways-disk) have their own entry.

### Spools

Releases were timely. But a segment of 8 MiB stayed until the longest of its streams ended, and prompts are 85% of its bytes. A long job's
prompt now has its own file, and shared segments have 1 MiB (`aa61ae6`). With one seed of `full:8:600`, the spools peaked at 1,712 instead of 3,663. Under
overload they held 0.9 MiB per unreleased job instead of 1.9; a mean job's edges are 0.7. The run that held 12 GB on one machine was not repeated.

Each quota of 8 GiB also ignored the disk's other users, so 50 members could fill it and then fail running jobs. A spool now refuses a job that would
leave under 1 GiB free. That is tested with a simulated disk only. I did not try compaction, whose copies a power cut could lose, or punching holes, which cannot
free a 272-byte row.

### Result at `d1221b8`

| Phase | On time/s | Members | Largest gateway | Sum of all roles' peaks | Largest growth |
|---|---|---|---|---|---|
| `full:8:600` | 8 (100%), sustained | 6,829 | 110 | 8,354 | Store 4.0% |
| Again | 8 (100%), sustained | 7,162 | 108 | 8,649 | Store 3.6% |
| Again | 8 (100%), **not sustained** | 7,180 | 107 | 8,690 | Members 9.9% |
| `short:700:600` | 699 (99.9%), sustained | 4,671 | 99 | 7,656 | Members 1.5% |
| `full:160:600` | 18 | 10,799 | 172 | 12,473 | Coordinators 0.6% |
| `mixed:120:600` | 13 | 9,984 | 135 | 11,618 | Members 3.7% |

After the third run the members fell to 20.6 each, below their initial size, so they had not leaked. Four times the sum for `full:160:600` is 48.7 GiB, or about 47 GiB with
the store and the coordinators counted once. So these runs do not show that 750 members stay within 48 GiB at that overload.

## At full size

In [two runs with faults](faults-at-scale.md), gateways grew by 7 and 10% between the last two quarters, replicas by 37 and 17%, and the store by 7 and 9%. The last quarter has the loss of a tenth of the members.

| Role | Mean MiB in the first run | Cause | Change |
|---|---|---|---|
| Gateway | 360 at 10 s, 510 at 230 s, 550 at 470 s | uvloop gives each HTTPS connection a read buffer of 256 KiB, of which a request touches a few pages. As connections were replaced, their buffers took the place of freed edges on the heap, and stayed resident. | A gateway maps allocations of that size. |
| Gateway, in a later build | 280 to 495 in 170 s, on an eighth | A resumable request kept its attempt, which refers to the request. That cycle held 110 kB, and a busy gateway collects garbage only once it has doubled. | The request drops its attempt. |
| Replica | 300, then 500 during the burst, then 410 | A queued check held its tensors twice. Every model could get a thread with a workspace, and each block kept 4 MiB of free KV pages. | [Few threads](old-checks.md#the-order-at-a-replica); idle blocks release their pages; a call drops its message once it is decoded, which halves a queued check. None was measured under load by itself. |
| Store | 620 at 70 s, 750 at 290 s, 870 from 390 s | Not established. The step coincides with its slow machine, and the payer index was still filling. | None. |

An HTTPS server with a gateway's heap settings, 1,000 connections and a temporary buffer per request took 335 MiB in each of three runs, and 99 to 100 MiB with mapped buffers. After 2,000 replacements, it took 335 against 114 to 122.
Edges are mapped too. A real gateway at 3 `full` requests/s had 217 page faults per request instead of 32, and used 74.0 CPU ms instead of 73.7, in one pair of runs.

With both changes to gateways (`6dda10a9`, an eighth, one run), they went from 263 to 276 MiB in 100 s without a fault, and to 300 after the members' loss. Replicas were level at 410 to 450, held 620 for 30 s of that burst, and returned to 440.
That build still kept both copies of a queued check. With one, a run with that fault in its last quarter will probably still be near 5% at the replicas. A probe of local gateways through failovers found no other garbage than closed connections.

Gateways could leave a burst's edges at the members until a replica is free. A fixed number of checks per gateway would do that, but would also make an adopter's checks wait for one another. It was not built.
