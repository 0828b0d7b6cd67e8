# The store's cost is per call

## Problem

The store and the coordinators took 0.9 CPU ms per `short` request at 2,500 requests/s with 10 gateways, and 11 ms per
`medium` request at 250/s: about the same number of cores at a tenth of the receipts. So I timed single calls, on a busy
virtual machine where waking a thread is expensive (etcd 3.4.23, three nodes, TLS, 10 clients):

| Call | CPU ms in etcd, three nodes | In the client |
|---|---|---|
| Read of 9 absent keys | 4.6 | 2.4 |
| Commit of 2 kB | 7.5 | 2.4 |
| Commit of 27 kB | 8.7 | 2.6 |
| The changed rows of a table of 6,000, none changed | 36 | 5.8 |

By the intervals in the code, that co-op made up to 200 commits and about 140 reads per second. The store node's own
process proxies nothing.

## What changed

`python -m benchmarks.ledger --store etcd --gateways 10 --members 750 --rate 15000 --duration-s 12`, on a quiet virtual
machine of 8 cores, in three alternating rounds. A `short` request has six receipts.

| | etcd, CPU us per receipt | Writers and load generator | Commit p50, ms |
|---|---|---|---|
| `2f2fa7d`: 50 ms after the previous commit | 63, 69, 52 | 39, 39, 31 | 42, 44, 39 |
| Only 100 ms instead | 51, 51, 53 | 33, 34, 33 | 70, 70, 73 |
| Only shared ticks, and `backend-batch-interval=1s` | 50, 53, 57 | 34, 40, 36 | 40, 41, 41 |
| Both (`4a8aaf4`) | 39, 39, 33 | 31, 31, 29 | 69, 68, 66 |

With 32 gateways at 12,500 receipts/s for 8 minutes, etcd took 131 us before, and 73 and 93 after, on three machines.

**Shared ticks.** Gateways commit and poll when Unix time is a multiple of the interval. etcd then handles their calls in
one Raft round and one fsync. The mean wait is unchanged, and a wrong clock only loses the gain. With 10 clients alone, a
40 kB commit cost etcd 7.0 ms instead of 9.9 to 14.4; with 10 ms of jitter, 6.7 and 10.5. The backend's batch interval
gave about a tenth more with ticks and nothing without; that is within the noise.

**100 ms** delays the end of a response, never a token, by about 28 ms. 200 ms would make the wait as long as a `short`
request. A gateway whose previous commit was before the last tick, or that has no other running request, commits at once.

**Fewer reads.** A watch replaced each service's four registry polls per second. A coordinator reads the revocations once
per 0.2 s while a lease is requested, instead of twice per 0.1 s, and pushes them when its mirror changes. Placement waits
1 s while the registry is unchanged. These were measured only together, and with the ticks: at 1 request/s with 10
gateways, the store fell from 0.61 to 0.67 cores to 0.30 to 0.33, and the coordinators from 0.18 to 0.20 to 0.10.

## A watch as a hint was not enough

The first watch only prompted a refresh. But etcd loads every row under a prefix before it filters by revision, so each
change of a member cost a scan by each of 41 services. While 6,000 members joined, the store used 3 to 4 cores with no
request running. That cost is services times members times the rate of changes.

Now a mirror applies the watch's events. P3 must not depend on a watch, so an event counts only if the previous revision of
the table's write marker, which etcd sends with it, is the one in the mirror. A gap or a deletion falls back to a refresh,
leases still need their own linearizable read, and a poll every 2 s covers a watch on a paused node.

## Tried without a gain

| Option | Result |
|---|---|
| `grpclib`, which has no threads, instead of `grpcio` | Client 2.8 to 2.9 ms per commit against 2.9 to 3.3. I had expected half. |
| No BDP probe, retries, channelz or deadline in `grpcio` | 2.8 to 3.1 ms. |
| `GOMAXPROCS=1` | etcd 15 to 20% cheaper, but commits of 27 kB took 20 to 57 ms instead of 13 to 21. |
| `GOMAXPROCS=2`; `GOGC=400` | Within the noise. |
| Calling only the leader | About 10% cheaper. Not adopted: the client must track the leader, and one node does all the reading. |

## Memory

Store nodes looked as if they grew. etcd keeps the last 5,000 to 10,000 Raft entries in memory, so it grows until that many
commits have passed, and again when batches get larger. Over 8 minutes at 12,500 receipts/s, a node was level after the
first 30 s at `2f2fa7d` (230 to 310 MiB of heap, plus 130 of mapped file). Commits of twice the interval need 280 to 435.
`snapshot-count=500` gave 210 to 285 for a snapshot every 1.5 s; etcd 3.4 cannot lower the other 5,000. I left it.

## At 6,000 members

The store's CPU per request at 4,000 requests/s on one site was 0.85 ms at `05a6b57`, with the watch as a hint, and 0.50 at
`3aaa1e8`, with its events applied; the machines differed. At 2,000/s with 40 ms it fell from 1.5 ms (`bcb22a7`) to 0.9. I expected the
join phase to gain most. It did not: the store still uses 2 to 5 cores then, and I did not find out why.
Over 25 minutes at 2,000/s, a store node stayed between 372 and 393 MiB.

## Versions

The store and accounting tests, with the end-to-end tests of a full store and of a restore, pass on etcd 3.5.30: 197 tests, run
before `snapshot-count` fell to 500 ([memory](memory.md)). Debian has nothing newer, and the newest conda-forge build found was
3.4.16. So 3.6 and 3.7 have never run; only the choice of their flags is tested.
