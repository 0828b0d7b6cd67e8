# Each gateway reads only what it owns

## Problem

At 230 requests/s on 6,000 members, the store sent 74 MB/s. Every gateway read every head twice a second to find dead writers and recalls,
and again every 2 s for its health. It also read every member's row, 2.4 MB, for the stakes of the few that it used.

`benchmarks/ledger_traffic.py` reproduces this on one core: the production writers, settler and archiver on a virtual clock, with a store that counts bytes.
All figures are for 2,000 `full` requests/s, 6,000 members, 128 gateways and 500 Zipf accounts, over 21 s after 75 s. They count one copy of each value.

| MB/s read | 066d9f5 | This change alone |
|---|---|---|
| Heads | 4.78 | 0.38 |
| Members' rows, or standings | 22.79 | 0.38, and 0.13 written |
| Everything | 66.2 | 40.2 |
| CPU of the writers, us per request | 960 | 766 |

I had expected the heads to dominate, because they grow with the square of the gateways. At 128 the standings were five times larger, and the batches larger
than both ([ledger-format-4.md](ledger-format-4.md)).

## Dead writers

| Option | Why, or why not |
|---|---|
| The settler names suspects, since it reads every head anyway | Adoption would stop with the coordinators, and wait for a settler's takeover of 3 to 10 s. |
| etcd leases and a watch | SQLite has neither. A lease also expires during a store outage, which must fence nobody. |
| A watch on the heads | The same square, sent by three nodes. |
| **A ring: each writer polls its eight predecessors** | Constant per gateway. All heads are read only when `ledger/fence` changes, which every claim, close and adoption already rewrote. |

The first version timed silence up to the observer's last own write, as before. That moves in steps of a heartbeat, so the second successor tied with the first
despite its 1 s delay. Silence is now timed up to the poll, and the observer's write just before the adoption drops the suspects if it follows a gap. A dead
writer is adopted after 4.0 to 4.5 s instead of 4.5 to 6.

## What else the heads were read for

**Recalls** have a key per writer, which exists only while that writer is starved. One shared marker that prompts a read of all heads was simpler,
but one poor account would then have restored the square.

**The oldest check and a stall of settlement** come from an overview, which the ring's first writer publishes with its heartbeat. The settler could not publish
it, because a stalled settler must be reported. A stale overview only overstates ages, so evidence is never expired early.

## Standings

| Option | Why, or why not |
|---|---|
| Read only the checkpoint's partitions that hold the gateway's members | 47 members touch half of the 64 partitions. With 256, a budget of 10 kB/s leaves 20,000 members a minute stale (estimated). |
| One value per gateway, from a list that it publishes | A new owner waits about 3 s with a stake of 0, so a takeover would check every job. |
| **One value per member, read on demand** | A new owner reads its members at once. The settler cannot write 6,000 keys per round, so it writes 250 a second, the largest relative error first. |

In a steady co-op a stake moves by a tenth, and its drops, when a batch settles, are the largest errors, so they go first. The table above was measured with 500 per round.

## Confirming a read

Two nodes answer each read. Under load their revisions nearly always differ, and the earlier one then sent everything a third time. If the two answers
are equal, it now repeats only the keys and their revisions, at the later revision. That proves as much, because the values were already compared.

I rejected confirming by keys alone from the start. A damaged node evaluates conditions on its own disk, so it can hold another value under the same key and revision.
Accepting two equal answers without the third read would give right entries, but possibly with the damaged node's revision.
