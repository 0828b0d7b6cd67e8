# An absent last member was unpaid and witnessed for its scheduler's crash

**Found by** a model-run review of the documents, and reproduced with production auditors in virtual time.

**Cause.** A close waited 120 s for a drawn last member's edge, and then gave up on its pay.

**Fix.** The job is [paid at once](withheld-edges-excused-after-crash.md), and its open check keeps the credit pending. A member that returns within an hour is judged without any sanction. After that it is disputed until it supplies the edge.

**Test.** `test_last_member_that_is_absent_for_minutes_is_paid_and_checked`.
