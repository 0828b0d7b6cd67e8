# The window, probation and the auditor's gaps

**Partly superseded** by [claims](claims.md).

The auditor of chain protocol 2 was merged with guessed constants and no tests. Figures are from
`python -m benchmarks.audit_policy` (8 blocks, seeds from 0) unless they say otherwise. The simulator runs the production
policy, draw, probation, window and witness periods. It models links, disks, routing, judges and stake; replicas have no
queue. [Payment](#payment) came later.

## What the first tests found

Replicas verified evidence without the receipt's salt, so no check of a chain job ever ended. The fixtures had no salt.

## The window

| Option | Result |
|---|---|
| Stake + (64 + 8 per passed check) x the next job's maximum credit | Two long jobs refused every short one, and a large `max_tokens` removed the limit. With the whole stake in the window, 7 followers gain 6 times what the leader loses. |
| The larger of W jobs and stake / 8 (chosen) | The stake's part can never pay a coalition of 8, so growth needs no count of passed checks. |
| Running jobs count toward W too | Not built: a new member would run 5 streams per gateway with 12 gateways. |

One sweep of W, before overdue checks were shared, in new co-ops at 100 `short` requests/s:

| W | Honest routes diverted | Gain of a withholding pair, in mean jobs | The same at 4 `full` requests/s |
|---|---|---|---|
| 8 | 2.72% | 124 | 202 |
| 16 | 1.90% | 183 | 240 |
| 32 | 1.03% | 314 | 253 |
| 64 (chosen) | 0.03% | 567 | 254 |

The guess that W decides the coalition's gain was wrong for `full`. About 17 streams already run when a wrong job is drawn, and
no W reaches 100 jobs: a leader that does not even withhold gains 145 at W = 8. So W is the smallest that leaves honest
members alone, and the larger bound is documented.

**The window was per gateway** (superseded by [claims.md](claims.md)). A pair that skipped 5% and stalled its check ran 696 jobs past it, through the other gateway.
Gateways now report checks older than 0.5 s to each other, which cut the maximum to 137. It costs nothing while verdicts are
prompt. With verdicts that take 0.5 s at 100 requests/s, diverted routes rose from 14% to 25%, and none was refused.
Blocking the member at every gateway instead would let one gateway's network fault stop honest chains.

**Timeouts.** A factor of 16 for suspended members' uplinks was built, then removed: the transport's progress clock already
serves them. That clock also lets a pair trickle at 32 KiB/s, so a gateway pauses both ends of an overdue edge.

## Probation

The rate was 1.5 c / (S + c) in both modes. The 1.5 allows for colluding screeners, so replica mode now omits it. A notional
stake of m jobs would make a new co-op cheaper still (0.3 `full` requests/s):

| m | Positions drawn in each member's first 30 jobs | Wrong answers before the draw, if it skips from its first job | Coalition's gain |
|---|---|---|---|
| 0 (chosen) | 17.1% | 0 | 15 |
| 1 | 13.1% | 2.8 | 36 |
| 3 | 10.3% | 7.0 | 66 |
| No probation | 8.0% | 11.6 | 97 |

m = 0 keeps the proof that skipping never pays a single member, and costs 2.5 checks once per identity. Over 800 jobs per member,
8.4% of positions are drawn. The earlier starvation came from counting stake per gateway.

A real new co-op agrees (`benchmarks/inference.py`, 4 `tiny` models, 66 members, 3 cores of a busy machine, one run each):

| Commit | Phases, gateways | Jobs | Random checks | Escalations | Drawn | Oldest check |
|---|---|---|---|---|---|---|
| c63e323 | `full:4:60 full:4:120`, 4 | 3,948 | 303 | 168 | 11.9% | 4.1 s |
| 8aa41c7 | `full:2:300`, 12 | 3,275 | 242 | 165 | 12.4% | 0.7 s |

## Gaps

| Gap | Choice | Rejected |
|---|---|---|
| A suspension kept its check open, which held a cleared member's credit and every drain | The check is resolved, and a remainder with no credit stays in the log for adoption | The route in the suspension's row: it would need its own ownership protocol. |
| An interim draw could leak, was weighted by `max_tokens`, and an adopter closed it on a prefix | It is provisional; the final record draws again, independently, at the real size | Redrawing only after a fence: a queued record does not know of the fence. |
| Lost releases kept evidence for 30 days, and eviction took a suspension's first | Gateways announce the age of the co-op's oldest check, and the tickets with suspensions | Acknowledged releases: they do not survive a gateway's crash. |
| The consumer of an inadmissible edge passed | It is convicted, beyond a margin of 1%. Screeners now refuse such inputs, or they would convict themselves | |
| After a whole co-op restarted, 11 of 20 checks were excused | Wait 120 s for absent members, and 3 rounds for connected ones | 120 s for both: a power cut would stop sole chains for that long. |

A suspension holds all of a member's pending credit, not only that from the disputed job onward. Otherwise withholding would
let a cheater's stake settle, and be cheaper than a conviction.

## Long runs, at 8fdde82

`years`: 1,003 member-years, 366,711 faults, 8.8 million requests, 8.8 million checks of which 252,658 passed as spans, and no
suspension; 461 s on 3 cores. Traffic is scaled down to a burst of 24 requests around each fault. A quarter of the members have
5 Mbit/s uplinks, and a quarter are 10 times slower.

`cheaters --faults`, with one fault per 24 requests: all 1,800 cheaters were stopped. Honest members were suspended 747 times, and
all were cleared except 36, whose copy a power cut had taken while their neighbour withheld the other. Those need an operator.

A pair below the span's tolerance shows the largest simulated gain (up to 798), but that figure assumes followers that skip,
which an almost correct output does not allow. The documented gains omit it.

## Payment

Every simulated request now passes through the production `Billing` (interim records and continuations), `price_attempts`,
`LedgerState` (pending, settled and voided credit) and `check_conservation`, with the production `INTERIM_RECORD_INTERVAL_S`.
A tally with one bit per position, which shares no code with pricing, gives each member's expected credit. It is compared with
each request's records, and at the end with each honest member's settled balance (plus pending, if it is still suspended).

- **Modelled:** `Generation`'s loop and timer, including its rule that a failed buffered request delivers nothing. 30% of requests
  are buffered, 20% reuse a prefix, and 2% are aborted. A commit is immediate and never fails; so is the record after a failover,
  which in production waits 1 s. Half of the gateway crashes come up to 60 s later, so that they meet old streams.
- **Not simulated:** the writer, allowances, fencing and late commits, refunds, screens' pay, full verification and speculation.

| Command, 12 cores | Commit | Member-years | Time | Violations |
|---|---|---|---|---|
| `years` | f482e95 | 1,003 | 261 s | 0 |
| `cheaters --faults --count 1000` | 91679d1 | 139 | 94 s | 0 |

`years`: of 8,801,064 requests, 4,778,232 failed over mid-output, and 81,271 ended in an error without output, 52,129 of them
after committed tokens; none of those was charged. 18,377 gateway crashes ended 58,041 streams, of which 1,578 had output older
than 30 s, and all of that output was paid. The crashes left 0.57% of all credit unpaid, because a stream's prompt is unpaid until
its first record, and every crash follows a burst. Windows refused 52 requests.

`cheaters`: all 18,000 were stopped, and no honest member's credit was voided. Of 7,885 suspensions of honest members, 424 members
need an operator, and their credit stays pending until then.

`tests/audit/test_simulation.py` shows that the checks fail for four broken prices, a 60 s record interval, and a conviction
that voids honest members' credit.

## 1,000 member-years with cheaters

`python -m benchmarks.audit_policy cheaters --faults --count 7300` at `25dcf90` covered 1,011 member-years with no violation. Each
strategy had at least 7,296 of 7,300 cheaters stopped. Of 59,877 suspensions of honest members, 3,162 needed an operator, because
their edge was lost and the neighbour withheld it. A pair that withholds and stays below the span tolerance gained most: 810 mean jobs.
