# Half of a disputed job's credit settled

**Found by** a model-run test of audits. A closed stream's dispute held 1,045 of a cheater's 2,185 credit.

**Cause.** A dispute and an `AdoptedTicket` store one credit for all jobs of a ticket, because they earn the same. A close broke that rule by leaving a drawn last job unpaid.

**Fix.** A close [pays them alike](withheld-edges-excused-after-crash.md), which corrects both paths without a new format. Credit per block would have kept the exception, and the second close with it.

**Remainder.** A dispute that the previous release wrote keeps its amount.

**Test.** `test_dispute_of_a_closed_stream_holds_the_credit_of_each_job`. The script on real processes passes.
