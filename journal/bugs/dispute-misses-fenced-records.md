# A dispute held only the credit that its job had when its check was adopted

**Found by** a model-run review of the fixes to credit, and reproduced with the production auditor and ledger on a virtual clock. A gateway was fenced during a
stream, its adopter disputed the job, and the gateway then recorded more tokens. Of the job's 30 credits, 10 stayed pending and 20 settled.

**Cause.** A dispute [follows its job's records](dispute-holds-partial-credit.md) in the log of the check's owner. A fenced gateway writes its later records to
its own log, and so does the confirmation or reversal of a buffered answer's charge.

**Fix.** The settler reads every log, in order. When a batch adopts a check whose record is interim or provisional, the ledger's state starts to keep that ticket's
credit, payer and revision (`ledger/adopted_tickets.py`). Every later record, confirmation and reversal updates them, and settlement uses them instead of the
dispute's own figures. An adoption fences the writer atomically, so no record falls between the two. The entry ends with the ticket's last adopted check, which
outlasts its disputes.

**Cost.** Ledger version 3 has one more key, `ledger/adopted-tickets`, and one more trailing field in an open check. An entry takes about 100 bytes until its
checks end. A check from version 2 gets none: the upgrade stops every gateway, so its request has no later record.

**Designs that were examined, and not built.**

Design | Why not
---|---
The fenced gateway checks such a job again. | It makes the final draw before it learns of the fence. Checking every job with a provisional draw doubles the checks of streams.
The fenced gateway updates the dispute. | The dispute starts 30 s or more after the record, so a restart loses the update. A buffered answer's charge can also be reversed afterwards, and the dispute would then [refund unpaid credit](dispute-refunds-unpaid-credit.md).
The settler keeps every job that continues after a fence, until it settles. | By arithmetic, it adds 250 KB per fenced gateway with 450 streams to every checkpoint, for up to a day. Only tickets with an adopted check need it.

**Tests.** The last four tests in `tests/gateway/test_disputes.py`. The random schedules of `tests/accounting/test_adopted_ticket_schedules.py` compare every open
check with its request's lookup, and require that no entry remains. There is no script on real processes.
