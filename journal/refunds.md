# Refunds without the archive

## Problem

At 6,000 members with 18 million archived jobs, refunds after about 120 convictions fell 10 minutes behind
([scale.md](scale.md)). The books knew how much a convicted member had pending, but not who had paid it, so the settler
searched the receipts.

`benchmarks/refunds.py` reproduces it: the old code refunds one member in about 9 s under load. One
member's search of the 781 segments, in a process of its own and from the page cache, takes:

| Member | Jobs | Headers read | CPU for headers | CPU for its batches | CPU in all |
|---|---|---|---|---|---|
| Joined for the last 3% | 84 | 781 | 1.40 s | 0.007 s | 1.68 s |
| Pending since the start | 1,513 | 781 | 1.30 s | 0.11 s | 1.68 s |

So the cost is per segment and member, not per job. The other 7 s under load are probably the 781 sequential calls, each of
which waits for the settler's busy event loop; I did not trace that.

## Options

Only the last was built. The other figures are estimates.

| Option | Why not |
|---|---|
| Start the search at the member's first pending job | Helps only late joiners. An ordinary member's 2,000 pending jobs are spread over the last 12 million. |
| One concurrent pass for all convicted members | 120 members have a job in 77% of the batches, so a burst decodes most of the pending period. A slow member's period is 24 hours: 90,000 segments at 24,000 receipts/s, or 150 s of headers. It still depends on every segment. |
| Payers in each tranche of the checkpoint | 21 MB with 1,000 accounts. A checkpoint is one transaction of at most 8 MiB, rewritten every 1.5 s. |
| Payers in the settler's memory | A takeover has to read 12 million receipts. |
| **An index of payers in the store** | Chosen. It costs CPU on every receipt, for a rare event. |

Each checkpoint appends its payments, in 64 partitions, in its own transaction. The index therefore always matches the books,
and a successor needs no recovery. Every second, one partition is compacted into one value per member, by tranche. Compaction
takes the tranches from the checkpoint, so it needs no record of settlements, merges or refunds. Each value names the last
checkpoint that it includes, which makes an interrupted compaction safe to repeat. Payers are numbered, because 90,000
payments with 128-character account IDs would not fit a transaction.

The search remains for jobs that a settler without the index applied. Such a settler drops `Member.unindexed_revision` when
it rewrites the checkpoint, so a rolling upgrade or a rollback is detected too. A sum that differs from the voided credit
also selects the search. The sum alone would not do: a missing payment and a missing refund can cancel.

## Results

`python -m benchmarks.refunds --history-dir DIRECTORY`, with `0b267fe` and `838db0f` alternately on the same history: 6,000
members, 18 million receipts, 1,000 accounts with Zipf popularity, and 24,000 receipts/s in 32 logs for 100 s. Three etcd
nodes, two coordinators, a replica and the load share 8 AMD EPYC cores; tests ran beside some runs. There is no inference or
network delay, and the archive is in the page cache. Every account's refunds were exact in all six runs.

| Convictions | Old: refunded by the end, three runs | Old: longest wait by then | New: refunded | New: median s | New: maximum s |
|---|---|---|---|---|---|
| 15, one per second | 7, 8, 7 | 71 s | all | 2.7, 2.9, 2.7 | 3.8, 3.9, 3.2 |
| 120 at once | 1, 0, 0 | 60 s | all | 2.6, 2.3, 2.9 | 3.0, 3.3, 3.2 |
| 24, with 10,000 unarchived batches | 0, 0, 0 | 28 s | all | 2.7, 2.2, 3.1 | 2.8, 2.3, 3.2 |
| 21, as the leader is killed | 0, 0, 0 | 20 s | all | 10.9, 10.3, 12.7 | 11.0, 10.4, 12.8 |

A refund takes two checkpoints: one voids the credit and the next pays it. The takeover adds `BACKLOG_TAKEOVER_TIMEOUT_S`,
10 s, because 3 s of this load already count as a backlog.

| Cost, three runs | Old | New |
|---|---|---|
| Settler CPU per receipt, with archiving, µs | 15.5, 16.5, 17.9 | 19.2, 19.2, 20.3 |
| Settler RSS before the convictions, MiB | 151, 177, 123 | 109, 109, 95 |
| Commit p99, s | 0.15, 0.04, 0.03 | 0.05, 0.06, 0.18 |
| `benchmarks.settlement`, thousand receipts/s settled | 224, 199, 195 | 154, 211, 170 |
| The same, settled and archived | 72, 66, 69 | 65, 69, 75 |

`benchmarks.settlement` ends before most partitions are compacted, so it understates the cost. In isolation, recording a
payment takes 1.0 µs, encoding it 0.2 µs and compacting it 1.4 µs. The index held 21 MB of totals and 24 MB of payments.

## Wrong guesses

- That the range's start at revision 1 was the cause. It explains late joiners, but a member that is really pending since the
  start costs the same, and ordinary members waited too.
- That `benchmarks.ledger` could supply the load. With 32 writers and 1,000 accounts in one process, its store calls timed
  out, commit p99 was 60 s and 10% of requests were refused, on both versions. I discarded those two runs. The load now
  appends batches directly, from four processes. The cause is [below](#the-stall-of-benchmarksledger).
- That the fault schedules always check a fine. Compaction's reads shifted the seeded schedule, seed 0's lifts then cancelled
  every fine, and the build without fines passed. Each schedule now ends with one more fine and a second check of the history.
- That a round's payments always fit its transaction. A full round of 99,000 receipts adds 1.4 MiB with 6,000 members and
  2.0 MiB with 15,000. Beside books of over 6 MiB, the settler would crash on the same round after each restart. It now
  repeats such a round with a quarter of the batches.

## The stall of `benchmarks.ledger`

Its one load process runs out of CPU; the withdrawals are not at fault. A copy of the benchmark divided the 32 writers among
processes. One run each at `2c6d541`, with 6,000 members and three etcd nodes, on AMD EPYC cores:

| Processes | Cores in all | Receipts/s | Accounts | CPU of one event loop | Commit p99 | Refused |
|---|---|---|---|---|---|---|
| 1 | 5 | 24,000 | 1,000 | 85 to 99% | 0.61 s | 0 |
| 8 | 11 | 24,000 | 1,000 | 16 to 22% | 0.12 s | 0 |
| 1 | 3 | 48,000 | 1,000 | 90 to 100% | 34 s | 40% |
| 1 | 3 | 48,000 | 1 | 91 to 100% | 31 s | 18% |
| 8 | 10 | 48,000 | 1,000 | 21 to 30% | 0.15 s | 0 |

One account needs almost no withdrawals, and stalls as well. With 32 processes on 10 cores at 24,000 receipts/s, etcd was
paused for 7 s at the start, when almost no account had an allowance. The writer that was sampled caught up within 4 s.
