# The ledger as per-gateway logs and a checkpoint

The checkpoint's layout and the members' limit are superseded; see [ledger-format-4.md](ledger-format-4.md).

## Problem

At 6,000 members and 25,000 receipts/s, 12 million jobs are pending at any time (2,000 per member). The store takes
transactions of 8 MiB and 1,024 operations, and costs milliseconds of CPU per commit. The design called for one
transaction that applies batches and deletes them, with receipts leaving the store only when they are on two disks.

Most options below were rejected by arithmetic, before any code. The sizes are estimates unless marked as measured.

## What the books hold

| Option | Size at the target | Verdict |
|---|---|---|
| One entry per pending job | 12 million entries | No |
| Per member, tranches with the credit of each paying account | Over 8 MiB at about 20 active accounts | No |
| Per member, tranches with a total only; refunds read the receipts | 1.3 MB, measured on synthetic books | Chosen |

The price is that a refund follows its conviction by seconds (0.7 to 1.7 s measured on 500,000 receipts), waits if both
holders of a segment are down, and goes to the treasury if the receipts have expired. Voiding itself is immediate. The
same search gives the list of tainted requests.

Open checks are not in the books either. With the replicas down, the lag bound allows 6,000 x 48 of them, about 29 MB.
The gateway that owns a check writes the job's credit, payer and revision beside its outcome, and a tranche only counts
its open checks. So the checkpoint's size does not depend on the audit backlog, and adoption does not need the settler.

A job's state is one comparison: its batch's revision against the member's `settled_revision`.

## Applying and deleting are separate transactions

With one transaction, every round would make a segment (over a million files a week), and a co-op with one coordinator
and one replica would stop settling when either is down. Now the settler advances a cursor every 0.4 s, and the archiver
deletes applied batches every 5 s. Each batch is read twice. The archiver stops at the oldest open check, so a gateway
writes a check again after 15 to 30 s. The first version did that after 100 of the gateway's own batches, which an idle
gateway never reaches while the others fill the store.

## One log per gateway, not per process

A log per process needs garbage collection of heads, and a deleted head lets a delayed write whose condition is "absent"
succeed. A head that is never deleted has no such case, and a restart is the same replay as an adoption.

## Wrong guess: store revisions are permanent

Revisions give a free total order over all logs, so the books stored them. But a restore from a backup renumbers every
key, which would have made new jobs look settled. Positions assigned by the settler would need a map from batch to round
for as long as any check is open. Instead each batch carries an offset, and a backup pins the revisions of the batches
that it holds and raises the offset (`accounting/revisions.py`).

## CPU

Per job, measured alone on one core, best of five: encode 0.36 us, decode and apply 2.6 us, segment and index 1.5 us,
the writer's open checks 0.5 us. Per round at 6,000 members: settle 5 ms, encode the checkpoint 16 ms. The whole settler
process, with both archive copies, hashing and store reads, takes 14 to 15 us per receipt at 25,000 receipts/s. That is
0.09 ms of a request's 10 ms, so it was not optimized further.

## Testing

The simulation runs the production code on a virtual clock. Four broken builds must fail it: no condition on the head,
on the lanes or on the summary, and a writer that repeats a write that timed out but was applied. The summary mutant
survived the first fault schedule, because a stale checkpoint heals itself unless it lands after its batches were
archived; a fault that pauses a process just before its write exposes it. The lane mutant survived once lanes had made
conflicts rare, so the schedule now has gateways race for an account's last credit. The simulation also hung once, which
was a real bug: `asyncio.wait_for` in Python 3.11 swallows a cancellation that arrives together with the result.

## Wrong guess: two copies and a periodic repair are enough

The first archive kept two copies, repaired every 15 s, and waited 10 minutes for an unreachable holder. My tests lost
one disk at a time and waited for the repair. Two independent fault runs, with only one node down at a time, lost
segments for good: a node came back empty and looked healthy, and 3 to 65 s later another lost its disk. Between 261 and
549 acknowledged requests no longer resolved. Balances were unaffected, but one lost segment also blocked every refund of
a conviction, because "all holders lack it" was treated like "a holder is unreachable".

Now there are three copies where there are three hosts, the leader polls each host twice a second and repairs as soon as
one restarts or fails, an unreachable host never counts toward the minimum of two, and refunds skip a lost segment. The
price is half as much disk and archive traffic again.
