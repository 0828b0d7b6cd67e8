# A dispute holds only the credit that its job had when its check was adopted

**Open.**

**Found by** a model-run review of the fixes to credit, and reproduced with the production auditor and ledger on a virtual clock. A gateway was fenced during a
stream, its adopter disputed the job, and the gateway then recorded more tokens. Of the job's 30 credits, 10 stayed pending and 20 settled.

**Cause.** A dispute [follows its job's records](bug-dispute-holds-partial-credit.md) in the log of the check's owner. A fenced gateway writes its later records to
its own log. The member's suspension ends the attempt, so the excess is the output of one attempt. It takes a fence, an edge that neither end supplies, and a wrong
job. A cheater that continues is still convicted, and no honest member or requester loses credit that it had.

**Designs that were examined, and not built.**

Design | Why not
---|---
The fenced gateway checks such a job again. | It makes the final draw before it learns of the fence. Checking every job with a provisional draw doubles the checks of streams.
The fenced gateway updates the dispute. | The dispute starts 30 s or more after the record, so a restart loses the update. A buffered answer's charge can also be reversed afterwards, and the dispute would then [refund unpaid credit](bug-dispute-refunds-unpaid-credit.md).
The settler keeps the latest record of each job that continues after a fence. | This would be exact. By arithmetic, it adds 250 KB per fenced gateway with 450 streams to every checkpoint until they settle, and it changes the ledger's format.

**Test.** `test_adopters_dispute_follows_the_later_records_of_a_fenced_gateway` in `tests/gateway/test_disputes.py` is an expected failure.
