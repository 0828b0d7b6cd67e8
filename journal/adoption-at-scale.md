# Adopting the logs of a lost site

## Problem

A lost site stops a third of the gateways at once, and may take the settler, the archiver and the store's leader with them. Their members work again only once each log is adopted.
On 42 gateways in three sites (`107da071`, 280 requests/s), 14 lost logs were adopted 9 to 50 s after the cut, six losers of a race had repeated a replay to its end, and the last close took over a minute.

That run was harder than planned. With one store node cut off, every commit needed a second node whose VM had lost half of its CPU time to other tenants. Each gateway's commits fell from 8 per second to 1.

## Method

`python -m benchmarks.ledger_recovery` runs the production ledger on a virtual clock: 154 gateways, 4 coordinators, 6,000 members, 500 accounts and 1,200 `full` requests/s. It stops 51 gateways, the
settler and the archiver, and the store for 2 s. A store call takes 40 to 120 ms, and an adopter's claims 0.5 s. Computing takes no time, and the store has no limit on its load.

The cells are seeds 0, 1 and 2, and the last gives accounts only 300 s of credit. The slow store adds 0.8 s to each write, and is one run.

| Seconds after the loss | `107da071` | Leases | Leases and the rest | Slow store, `107da071` | Slow store, all |
|---|---|---|---|---|---|
| Half of the logs adopted | 5.5, 5.4, 5.6 | 4.9, 4.9 | 4.7, 5.2, 5.1 | 10.6 | 8.4 |
| **All adopted** | 8.6, 9.0, 8.6 | 5.8, 6.2 | **5.7, 5.7, 5.8** | 29.0 | **12.9** |
| Replays of the 51 logs | 176, 188, 167 | 51, 51 | 51, 51, 51 | 209 | 51 |
| Most logs at one gateway | 5, 5, 4 | 2, 2 | 2, 2, 2 | 4 | 2 |
| All 14,000 streams closed | 11.0, 11.6, 12.3 | 10.6, 10.6 | 9.5, 9.7, 10.4 | 35.7 | 20.7 |
| Next checkpoint and pool table | 10.4, 14.0, 11.3 | 3.4, 3.3 | 6.2, 3.6, 6.9 | 4.0 | 4.0 |
| Next archive segment | 24, 24, 26 | 24, 24 | 29, 19, 26 | 25 | 21 |

No request was refused for credit in any run. About 4 s of each adoption are the election and placement's detection. On the three sites, at `c1df6842`, each of the 14 logs was adopted once,
3 to 12 s after the cut, and closes read almost no batches. That run had other VMs, so it is no controlled comparison.

## One adopter per log

The nearest live successor adopted, and each further one waited 1 s longer. An adoption takes over 1 s, so up to eight repeated it, and their claims conflicted. Adjacent dead logs all went to one gateway, in turn.

| Option | Why, or why not |
|---|---|
| A longer delay per rank | It is too short for a slow store, or too long for a dead successor. It spreads nothing. |
| Match dead and live writers like parentheses | The ring changes with every adoption, and a writer does not watch the successors that it would have to know about. |
| Fence first, and replay afterwards | Closes would start before the index exists, and search the log. |
| **A lease per log, which any watcher may acquire** | One more write. The least busy watcher wins, and one that holds a lease leaves the other logs to others. Ranks are deleted. |

The first lease lasted 4 s, which a slow store exceeds. Two more causes showed there. An adoption made two heartbeats of its own, which are gone. And any own write that took 2.5 s dropped the suspects with their replays.
Such a gap now only restarts the timers of the logs that are not suspect yet.

A replay reads 256 batches at once instead of 32, and yields after each. I had expected it to stall streams. The longest callback of any writer took 9 to 61 ms, before and after, on a machine too busy to tell them apart.

## The closes' lookups

I first took the 2.5 MB/s of batches that gateways read for replays. They went on long after the adoptions, with about two reads of the catalog per second, so they were closes that had missed the index.
A replay began at the oldest open check, which a few running requests precede. Each of those searched hundreds of batches, in one of four slots.

A head's replay now also includes the latest record, or the start, of every request that holds a reservation. The index names the batch of a final record too.
Concurrent closes then share their reads of the index and of standings. With 14 of 42 gateways lost, that alone cut the store's reads from 406 to 142 per second, in one run each.

## The settler

A standby waited 10 s instead of 3 s once 1,000 batches were unsettled, so that it would not repeat a long round. At 512 commits per second, that is always. The leader now writes a heartbeat while
its checkpoint is late, and the 10 s apply only to a leader that runs without progress. Bounding a round's duration instead would have spent the settler's capacity on checkpoints.

The archiver's takeover still takes 20 s. Only the store's size depends on it, by 40 MB at 2,000 requests/s.
