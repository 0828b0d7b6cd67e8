# Health from the outcomes of requests

Health asked whether nodes answer, so it said `ok` while a full disk refused every request of a model. Only the model's own scheduler knew of
failing members. [Placement](../docs/placement.md#when-a-model-fails) has the rules that replaced this; these are the reasons.

**What counts.** A full spool and a full audit window both raise the error of an overload, so the error's type cannot decide. An overload has running
requests, and a fault has none. So a refusal counts unless an attempt runs. A request that needs more than others is left out, since one client could
otherwise mark an idle model. A request that hangs has no outcome, so waits still need their own deadlines.

**A probe request was not built.** It would confirm a fault without traffic, and show that the receiver of a partition serves. But its members must be paid
and checked, so it needs an account. A receiver is therefore only preferred if it fails no model, and is excluded in turn if it fails this one. The exclusion doubles
from 60 s, which bounds the moves when the cause follows the members: under 25 in a simulated hour with three gateways.

**Publication.** A front end has links only to the schedulers that it uses, so a reply to its heartbeat would not reach every gateway. Each scheduler
writes one row instead, and only when it changes.

**Move one model, or fence the gateway?** Members wait for their open checks after a move, so a gateway that cannot end checks must lose its log too. But a
member can fill its own window by delaying a check. If that fenced its gateway, a cheater could have the gateway's copies of its edges dropped. So outcomes move
only a model's partitions, and only while every block has an available member. A log is adopted for one cause, which no member controls: no replica answers this
gateway, while one answers another.

**15 s before a move.** A move resets the scheduler's record of a member's failures, which takes 10 s and one report to reach placement. An earlier move would
delay that member's replacement.

| Fault, with two gateways | Before | Now |
|---|---|---|
| The scheduler's disk is full, and its members are witnessed | Every request refused | 140 refused, then 742 of 742 served |
| The scheduler reaches no replica | Every request refused once the windows were full | 2 of 1,780 refused |
