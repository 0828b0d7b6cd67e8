# The control plane with 200 gateways

## Problem

[At 6,000 members and 72 gateways](partitions-at-scale.md), each etcd node used 3 cores at any load, members took minutes to be admitted, and `/v1/audits` took over 5 s.
2,000 requests/s need nearly three times as many gateways. Services now count their store traffic by key prefix, and `benchmarks.control_plane` runs the real
services under simulated members that enrol and answer probes. Unless a figure says otherwise, it is one run on 4 cores that all processes shared.

## The store

| Cause | Change |
|---|---|
| A watch asked for previous values, to prove that it had omitted no write. etcd reads each one again for each watcher. | The marker's put count, which every event has, proves the same. |
| A refresh scanned the table if its marker was ahead of the mirror, which on a busy table it nearly always is. | It waits up to 0.5 s for the watch to deliver that write. |
| A deletion made every mirror read the whole table. | The watch delivers deletions. |
| Every gateway received every gateway's claims, twice a second after any move. | A claim goes only to its member's other claimants. |
| A member's row had 481 bytes, mostly field names and repeated IDs. | Deflate with a preset dictionary leaves 138, and takes 15 us each way. |
| Replicas mirrored members, which they never read. | They no longer do. |

`--members 600 --processes 1 --models 3 --phases demand` moves members for 60 s. It sends no request, so no claim is renewed, which flatters the old code. Placement also
changed between the two builds, and both runs with 32 gateways saturated the cores. The changes were not measured apart.

| | Before, 16 gateways | 32 | After, 16 | 32 |
|---|---|---|---|---|
| Sent by the store, MB/s | 2.83 | 3.52 | 0.89 | 1.30 |
| Members' rows, watched and read, kB/s | 1,730 | 2,470 | 433 | 766 |
| Claims, messages/s | 269 | 556 | 67 | 102 |
| Claims, kB/s | 256 | 355 | 21 | 24 |
| Standings, kB/s | 14 | 17 | 12 | 13 |
| The store's cores | 1.00 | 1.23 | 0.76 | 0.94 |

On separate machines, with 750 members and 24 gateways, the store sent 11.2 MB/s at 200 requests/s before, and 5.1 at 250/s after all but the compression. Each node's cores fell from 1.12 to 0.61.
With 6,042 members and 168 gateways, in an overloaded run, it sent 42 MB/s, so the target of 30 is missed.

**Claims.** One row per member, copied to its claimants, was simpler. But each renewal would then conflict with a new scheduler's claim, which a slow gateway might never win.
So only joining and leaving change a member's list, and a joiner takes the earlier claims as exclusive until their next write.

**What is left.** Every gateway still receives every change of a member's row from three nodes: 7.9 MB/s in that run. Front ends need only counts per partition, but screens and
relayed checks need single members. Watching two nodes would save a third, and needs a failover that does not make every mirror scan. A saturated gateway's watch
lags by over 0.5 s, so it scans after all: 2.1 MB/s.

**Wrong guess.** I had blamed the standings. A gateway reads mostly its own members', so their total does not grow with the gateways, and they are unchanged: 1.7 MB/s at full size.

## Start-up

A member needs three TLS handshakes, one to enrol and two for its links. With P-384, which these machines' OpenSSL prefers, each takes 7 ms on either side. They were 74% of a
coordinator's profile, and planning was under 10%, so the planner stays in its process.

Handshakes on the event loop also slowed each step of an enrolment's five store calls. Only 8 enrolments ran at once, and each refusal cost another handshake.
Coordinators now run handshakes in four threads, and redeem up to 128 invitations in one transaction.

| | Before | After |
|---|---|---|
| 3,000 members, 2 gateways | 619 admitted after 40 s; stopped | All after 61 s |
| 6,000 members | 2,358 after 460 s, with 16 gateways | All after 266 s, with 2 gateways and at most 64 dials at once |

The handshakes of 6,000 members alone take 252 core-seconds, so 4 cores cannot show a minute, and 20,000 members were not tried. On separate machines it took about 190 s, with two saturated
coordinators whose placement changed its leader 22 times. Their profile then showed a sort of all services for each lease, and pauses at allocations, which I took for garbage
collection. They now cache that list and have the gateways' threshold; neither was measured.

A [signed lease](bugs/coordinator-restart-expires-leases.md) makes a restart independent of the handshakes.

## Checks

Under Zipf demand the busiest block needs more than a core, and shares its two holders with other blocks. So its checks fall behind while most replicas are idle. Any replica can fetch
and judge any block, so checks now go to a spare once both holders are behind by more than the download would take.

The simulation of `tests/gateway/test_replica_overload.py` ran with 48 replicas, 24 gateways and 40 models for 30 s. It has no download time. The cells are a verdict's delay in seconds, p99 and
longest, before calls that already wait could move to a spare too. That later cut the longest delay with two slow holders from 30 s to 12.

| Load, as a share of capacity | Two holders | With spares |
|---|---|---|
| 0.5 | 5.3, 6.8 | 1.4, 2.5 |
| 0.7, which is 930 checks/s | 16.8, 20.3 | 3.9, 5.5 |
| 0.6, with 8 replicas at a third of their speed | 23.6, 28.0 | 3.9, 8.9 |

Choosing between holders at a difference of 0.5 s instead of 5 s gained nothing beside that, and repeated more checks in an overload, so it was not kept. At full size the oldest check was 14.5 s, but
windows still filled: the 63 replicas judged about 800 jobs/s of the 1,200 that were needed.

Each of them used 0.15 cores while idle. I suspected the gateways' probes, which already went to only four idle replicas per second. It was the seeder, which selected the holders of 240 blocks among 63 replicas
twice a second, in 110 ms. That now takes 55 ms, and its interval grows with the replicas. A judged job is about 70% kernels, so little is left to gain there.

## Queries

`/v1/audits` waited for an earlier caller's checkpoint, then for a pause, then for its own. The status page waited for two checkpoints and decoded the whole ledger every 2 s.
Now the first waits for one checkpoint, the page for none, and `/v1/members` reads only members and accounts, in 16 parts.

With 6,000 members, 2 gateways and an idle ledger, five calls took 0.06 to 0.18 s for `/v1/audits`, 0.15 to 0.25 s for the page and 0.14 to 0.35 s for `/v1/members`. The gateway stalled for at most 65 ms,
as it also does for `/v1/models` alone, whose context lengths take a pass over all members.

## Twenty thousand members

[Earlier runs](ledger-pools.md#settlement) settled and archived only 4,300 to 5,000 requests/s, which suggested dividing the settler among processes. But `benchmarks.settlement` times a catch-up, in which
the archiver starts late and its last wait counts, and it shared three busy cores with etcd. The phase `ledger` of `benchmarks.control_plane` instead offers a steady rate to a running co-op, and samples both backlogs.

A profile of 61,000 requests from an in-memory store, on one core of a busy machine, with rounds of 12 MiB:

| The settler | us per request | Other work | us per request |
|---|---|---|---|
| Applying batches | 82 | Archiving | 34 |
| Encoding payments | 8 | Compacting the payer index | 33 |
| Settling, comparing rows and standings: 0.29 s per round | 28 | | |
| All of it | 129 | | |

The cost per round shrinks by itself under load, because rounds get longer. [The results](../docs/performance.md#ledger) on 32 idle cores were a level backlog at 6,000/s with 0.72 cores, and a saturated settler at 8,000/s.
There, the most unsettled batches in the first and last 6 s were 3,554 and 3,596, 4,524 and 8,679, and 4,582 and 5,759. The limit of 7,500/s is my estimate from those slopes.

So the settler stays one process, with a quarter more capacity than the target needs. Columns for the members' open batches could remove much of the 82 us, which are mostly cache misses, and would be the next step. They were not built.

All three runs at 6,000/s reached my limit of 235 s before the final comparison of credit, and the first one's figures were lost. That comparison passed in all three at 8,000/s, which also changed the models' demand every 15 s.
At 6,000/s it passed later on a virtual clock, with the same members and accounts, after 90 s of load (`cdf3cfd4`). That run in real time needs more than the 4 cores that were free.

Nothing in the control plane broke: placement kept one leader, and no lease expired. Half of the 100 s until all members were admitted came after the last had its lease, so handshakes are not the only limit of a start.
I suspect placement's 2,000 changes per round and its pause of 2 s, but did not measure that. A restart of the coordinators was not run at this size.

## Doubling the gateways

Each figure is one run at about `cdf3cfd4`. The ledger's traffic hardly depends on the gateways, and the rest is a constant per gateway once its ring has eight others to watch.

| | Gateways | Before | Doubled |
|---|---|---|---|
| `ledger_traffic` at 2,000 requests/s, on a virtual clock: MB/s that etcd would send to clients | 64 and 128 | 9.9 | 9.6 |
| The same: MB/s of records | | 2.2 | 2.0 |
| `control_plane --members 600 --phases steady`, without requests, on 4 cores: MB/s that etcd sent | 8 and 16 | 0.38 | 0.44 |
| The same: kB/s that gateways received | | 58 | 122 |

The last row is 2.1 times as large, because each of 8 gateways has only seven heads to poll. The watches of placement's changes under load were not measured at two sizes.
