# Old checks, and the members that wait for them

## Problem

A rate is sustained only if no check is older than 30 s. [The runs at full size](faults-at-scale.md) had checks of 48 and 59 s, and of 25 to 30 s after two faults. A member also gets no job while
some checks are open, which was suspected of the misses between the faults. The evidence is those runs' logs and their counters of every 10 s. They had no record of a single check, so a check that
ends after 15 s now logs where its time went, and gateways count the seconds in which their members are paused.

## Causes

| When | Oldest check | Cause | Change |
|---|---|---|---|
| The second run's first minute | 59 s | Every member was on probation, and the replicas were saturated for 50 s. Models took turns, so the popular ones bore the whole backlog: calls waited 17 s and more in one queue. The oldest checks began 10 s earlier, when the gateways of a machine that lost half of its CPU time already had timeouts. | [The oldest check goes first.](#the-order-at-a-replica) |
| A tenth of the members is killed | 29 and 30 s | The same order, in a burst of about 14,000 checks. A span's blocks are replayed one after another, and each replay began at the back of a queue. | Every call carries its check's age. |
| A gateway machine is cut off | 25 and 26 s | A close draws its jobs, and must claim their members before its record is written. Those claims conflicted for 20 s, so the checks entered the ledger old. | [Guests do not conflict.](#the-claims-of-closes) |
| The same, on saturated gateways | 20 s on an eighth | One log of four was adopted 9 s after the others. | [A replay yields by time.](#the-replay-of-a-lost-log) |
| A gateway machine is slow | 48 and 29 s; 62 s on a quarter | A check takes dozens of iterations of an event loop that, judging by its store calls, needs a second for one. An adopter inherits checks that are already 22 to 33 s old, and may have to fetch their edges through that gateway. | None here. Only moving its streams away makes its loop fast again. |
| A replica machine is cut off | 7 and 5 s | Its calls move within 0.5 to 3 s. | None. |

On an eighth with the first three changes (`6dda10a9`, Zen 3, 188 requests/s, one run), the oldest check was 14 s at the start, 16 s with a slow gateway machine, 18 s after the members' loss and 20 s after the loss of a gateway machine.

## How long members wait

At full size, schedulers refused about 1 request per second for lack of a route after the replica machine's loss, as before it. The 4% that missed from 200 to 330 s coincide with the changes of the most
popular model, whose refusals were for deadlines. After the gateway machine's loss, clients got 650 refusals in the first run and 330 in the second.

On the eighth, these many of 750 members were paused, as means of 10 s:

| | By a check that blocks them | By another gateway's claim | By a full window |
|---|---|---|---|
| No fault, with changes of the most popular model | At most 2 | At most 7; usually 0 | 0 |
| A tenth of the members is killed | 1 | 11, then 8 | 0.1 |
| 4 of 24 gateways are cut off | 13 | 112, then 27 | 0 |

So only the loss of gateways pauses many members. They wait for the adoption, and then for about 130 adopted checks per log, which one saturated gateway fetches in up to 13 s.

## The order at a replica

`python -m benchmarks.replica_pool --faults members --utilization 0.62 --duration-s 45 --gateways 36 --replicas 24 --models 20 --positions-per-s 20000 --seeds 0 1 2` ends half of all jobs at once, on a virtual clock.
The replicas need 15.5 s for that burst.

| | Median check, s | p99 | Longest |
|---|---|---|---|
| Models take turns | 2.4, 2.5, 2.8 | 21.8, 22.9, 22.1 | 26.3, 26.2, 27.2 |
| The oldest first, and one batch in four by turns | 4.0, 3.9, 4.2 | 17.7, 17.7, 17.5 | 21.5, 20.9, 21.2 |
| **And a spare takes checks up to two thirds of the holders' backlog,** instead of a quarter | 4.2, 4.0, 4.5 | 15.4, 16.9, 16.2 | 18.6, 19.8, 19.4 |

With seed 0, no turns at all gave 21.9 s, and every second batch 22.4 s, against 21.4 s. The turns stay, because one overloaded model would otherwise fill every other's windows.

An urgent check had strict priority, but only if it blocked its member at the calling gateway. A moved member's checks block it at another, and so were never urgent. They now are, and so are those of a half-full window.
That can be most of a burst, so urgency adds 15 s to a check's age instead.

A batch released its core after 0.25 s. On a saturated machine an ordinary batch takes that long, two that share a core take twice as long, and so every model could get a thread. That defeats any order. The slice now grows with the
running batches, and a batch that waits for its block holds no core. Unit tests show both; neither was measured alone.

## The claims of closes

Each of 140 gateways closes some of the lost streams, and joined the list of claimants of about 16 members. Every join and leave changed that list, and wrote to every other claimant's table. The claims' keys rose from 900 to 14,000 per second,
and all gateways' commits fell from 500 to 360 per second. The new schedulers' removals of the lost claims conflicted with all of them.

A gateway that only has checks needs no other's claim. It is now a **guest**: it writes to the schedulers' tables, and is not in the list. `python -m benchmarks.claims` has a store without a limit on its load, so it understates the old delay.

| Seconds after the adoption, seeds 0 to 2 | Before | With guests |
|---|---|---|
| The median close may be written; it starts at 0.5 to 1.5 s | 2.9, 2.9, 2.7 | 1.3, 1.3, 1.3 |
| The last one | 4.1, 4.3, 4.0 | 1.9, 1.8, 1.9 |
| The last partition has only its scheduler's claim, with verdicts of 2 s | 8.0, 8.0, 7.7 | 4.5, 4.5, 4.4 |

| Not built | Why |
|---|---|
| Write the close first, and claim only if its check lasts | The member's work past an open check would be unbounded meanwhile. |
| Ask the member's scheduler to count the check | Its crash would lose that. |
| One table of guests that every gateway mirrors | A lost site would send about 50,000 messages per second (estimated). |

## The replay of a lost log

A replay yielded after every batch, and a log has 450 to 900. The gateway that held the fourth lease was saturated, and had not finished when the lease expired after 8 s. A replay now yields every 20 ms.
Beside a loop with iterations of 10 ms, 666 empty batches took 7.0 s before and 0.14 s after, in each of three runs.

## Wrong guesses

- **A running gateway was adopted in the second run's first minute.** A watcher tried, the gateway wrote in time, and nothing was fenced. The log said "adopted 0 open checks" for that too, and now says otherwise.
- **The lost replica machine caused the misses that followed it.** See above.
- **The send window limits a busy adopter.** It does, but less than its loop. With a minimum of 512 KiB instead of 48, edges arrived in 0.6 instead of 1.3 s at iterations of 30 ms, and in 5 instead of 10 s at 0.5 s, once each. Slow links need the small window, so it stays.
- **A slow gateway that placement still hears could be spared its adoption.** On the quarter, placement had found those gateways silent too.

## What remains

Most adopted checks are provisional, and their jobs were still running at the crash. Like a close's, they could count from their adoption instead of blocking their members, which would end most of the pause.
But a scheduler that joins after a guest cannot know how many jobs followed that guest's draw, so it must wait for the verdict anyway. Lifting both needs a stored count, and a new proof of the window's bound.

A burst's oldest check is at least the burst's work. Replicas that are 60% busy need 15 s after the loss of a tenth of the members.
