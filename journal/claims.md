# Audits with one scheduler per member

**Partly superseded** by [control-plane-at-scale](control-plane-at-scale.md) and [window-reserve](window-reserve.md).

## The problem

With cells, 16 gateways shared each member. Each had a seventeenth of the 400-job window, so a popular model's member ran 23 streams per
gateway. The gateways told one another of slow checks and new credit four times per second, and each kept two pools of connections to the others for
audits alone. A check that waited for an edge made its gateway poll all 127 others twice per second.

With one scheduler per member, the window is a local count, and all of that can go. Two things get harder. A member's scheduler changes, and a fresh window
must not let it outrun an open check. And a check's owner, which may be any adopter, is usually not connected to the member.

This supersedes the overdue reports of [audit-window.md](audit-window.md), and the polls of [check-adopted-by-other-cell](bugs/check-adopted-by-other-cell.md).

## Carrying the window

Only the last option was built. The others were rejected by counterexample.

| Option | Why not |
|---|---|
| The old scheduler hands its open checks to the new one | A crashed one cannot, and two moves in a row need a chain of handovers. |
| A check's owner reports it to the member's scheduler, as before | A successor cannot tell "no open check" from "no report yet". A report also lapsed 3 s after its sender died, a second before the adoption. |
| Ledger heads list the members of their open checks | Adoption would move them atomically. But a fenced gateway can record a draw minutes later, so every scheduler would have to watch every head, at 1,280 writes/s. |
| Keep 64 of the 400 jobs in reserve for a successor | A second takeover cannot know whether the reserve is spent. It also doubles the 64 jobs that bound a coalition's gain. |
| Each gateway stores a rising ceiling on each member's lag | A successor could then work during a long check. It needs a write before each burst, and each gateway in a chain of moves must keep its count until the first one's check ends. |
| **Claims** (chosen) | One row per gateway names the members that it owns, or still has jobs or checks of. It changes only after a move. |

A claim with an open check fills the new window. That is what an adopted check already did at its adopter. The first design also let the old scheduler's
running jobs fill it, which would stop a model with one partition for a whole stream. They now only count. A running job may end with a draw just before its
gateway dies, so such a claim is renewed twice per second, and the new window counts its own jobs since the previous renewal.

An adopter claims a check's member before it adopts the check. So the row of a log without duties is void, and whichever scheduler it hinders may empty it.
That needs no transaction across the ledger and the claims. Keys are 8-byte hashes, and rows are emptied instead of deleted: by estimate, whole IDs and deletions would have sent over 1 GB to the mirrors when a third of 128 gateways fail.

## Members between schedulers

An edge that cannot be fetched starts timeouts: 3 s to a span check, which witnesses or suspends, and later an excuse. A takeover alone lasts longer than that.
So a fetch now has three results, and "a holder could not be asked" ends the round without advancing any timeout. The cause is decided per fetch. Reading the
members' status afterwards has a race: a member that connects in between looks as if it had withheld the edge.

Only trusted facts make a member "between schedulers": its scheduler does not answer, or got it less than 30 s ago (6 s if it is offline). A member's own error
cannot. Both ends of the missing edge get no jobs meanwhile, so staying away gains nothing.

## Measurements

**Simulation,** `python -m benchmarks.audit_policy` at b210676. It runs the production window and policy, with a model of the rows. `--moves` moves the only chain every 10 s and
crashes its scheduler every 60 s.

| Command | Moves, takeovers | Cheaters stopped | Most jobs past a skip's open check |
|---|---|---|---|
| `cheaters --moves --workload short --rate 100 --self-paid-stake --count 30` | 941, 139 | 600 of 600 | 399 |
| `cheaters --moves --count 60` | 25,781, 4,242 | 1,320 of 1,320 | 49 |
| `cheaters --faults --count 100` | 948, 923 | 2,200 of 2,200 | 67 |
| `years --member-years 100` | 1,887, 1,787 | no cheater, and no suspension | |

None had a violation. In `years`, windows refused 941 of 912,000 requests; a simulated request waits only 0.5 s after a takeover, and a real one 10 s.
`tests/audit/test_simulation.py` shows that the bound fails without claims, and that honest members get span checks without the third result of a fetch.

The simulator again requires at most 400 jobs from a cheater's first detectable skip. That count ends if a dispute readmits the cheater, and a skip within a span's tolerance
on a withheld edge is not detectable. Without the first exception, a pair with a self-paid stake that continues reaches 454.

The first `--moves` run let 23 of 60 withholding pairs escape. The simulator had dropped a gateway's saved edges at every crash, as if its disk were lost. Only the crashes among `--faults` do so now.

One window is stricter than its shares were. With verdicts of 0.5 s at 100 `short` requests/s in a new co-op, `load --count 3` diverts 71% of routes, against 23% recorded with 12 gateways. It refuses none.

**Takeover,** on real processes at f152bd7: one `tiny` chain without spare holders, three gateways, 8 long streams and 6 short requests in a closed loop, on 3 cores. No check became a span check or was excused.

| The scheduler gets | First request served after |
|---|---|
| SIGKILL | 4.7, 4.7, 5.3 s |
| SIGSTOP | 5.1, 6.5, 6.6 s |
| SIGTERM | 0.5, 0.7, 0.7 s |

Nearly all of a crash's delay is the ledger's adoption timeout of 4 s. Placement knows of a closed connection after 1 s, so adoption could start then.

## What is left

- **A long check delays its member's takeover.** A check of the 30 GiB model takes minutes, and a lost site makes thousands of provisional checks due at once. Members
  without an open check serve meanwhile, but a block whose every holder has one does not. Serving within 10 s there conflicts with the 400-job bound, unless the lag is
  durable. The stored ceiling above would resolve that.
- **A planned move paused a member at each draw** of a job that still ran at its old scheduler, until [renewals on request](#renewals-on-request).
- **A relayed screen passes through its scheduler's memory whole.** Edges are fetched in parts.
- **A saved edge is sought at every gateway,** because a ticket does not name its own. That happens only for an adopted screen, or after both ends of an adopted check's edge have denied it.
- **In screen mode, a busy model's gateways still connect to one another,** because screeners are uniform over the co-op.

## Renewals on request

At full size, the keys of claims grew from 600 to 8,900 per second within ten minutes. It was no leak. A claim of running jobs was rewritten twice a second, in two tables, until the moved member's last old stream
ended, minutes later, and each new leader moved more members. A smaller run showed it: 8 keys/s rose to 458, and fell to 15 once the streams had ended.

The same rule cost requests. Each draw at the old scheduler made its claim exclusive, and so did each draw of a close, at any front end, for a minute after a site's loss.

A renewal only lets the new window forget the jobs that it has counted. So the new scheduler now asks for one after 16 jobs, and counts the time since as if it had an open check of its own: 64 jobs, and 400 in all.
A draw then needs no write, and the renewal waits for its verdict. A close claims its drawn members in the same way, because it draws at that moment.

| Option | Why not |
|---|---|
| One renewal for all members of a pair of gateways | Members scatter, so there may be half as many pairs as members (estimated). |
| An interval that grows with the claim's age | The new scheduler's jobs may be short, and fill the window between two renewals. |
| Answer a request with an exclusive claim while a check is open | Built first. With verdicts 20 s late, busy members reached 16 jobs and paused after all. |

The gateways' production code ran in virtual time, with one chain that moved with 100 streams. Its new scheduler ran 2 jobs/s, 8% of jobs were drawn, and a verdict took 1 s.

| | Before | After |
|---|---|---|
| Keys written per member | 849 | 211 |
| Share of the first 50 s in which the chain was paused | 35% | 1% |

On 42 gateways at 450 requests/s, a build with the last of those options cut the peak from 458 to 63 keys/s. After a site's loss, refusals then ended within 40 s; before, they lasted the whole minute. Adoption also changed between those runs.

At full size (`ffb17c7d`), the keys levelled off at 1,500 to 2,200 per second. They reached 20,000 for 20 s after the loss of 7 gateways. Presumably many closing gateways join the same members, and each join or leave writes to every
other claimant's table and may conflict.

`audit_policy` stopped 640 of 640 cheaters with `--moves --workload short --rate 100 --self-paid-stake --count 10` and `--faults --count 20`, with at most 378 jobs past a skip's open check. It does not model closes, which `tests/gateway/test_closes.py` covers.

**Adopted checks still pause their members,** and after a site's loss that is the largest cause of refusals. A lost gateway may have had 400 jobs of a member past a check, so its successor has no room that it can prove.
The stored ceiling would give it some. But then a burst on any chain would wait for a write before it exceeded the ceiling, in every run and not only after a crash. It was not built. Replicas [judge those checks first](replica-resources.md#bursts-and-lost-sites) instead.
