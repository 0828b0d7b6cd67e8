# A later close of a settled job was refunded after a conviction

**Fixed.**

**Found by** seed 13 of `tests/accounting/test_close_schedules.py`, where a convicted member's settled credit was one less than the sum of its settled jobs.

**Cause.** A later close raises the credit of a job that already has a final record. Settlement voided every addition for a convicted member, also if the job itself had settled before
the conviction. The request then showed the whole credit as settled, while the requester had been refunded the addition. Credit was conserved.

**Fix.** An addition has the state of its job. It is voided only if the job was pending or held at the conviction.

**Test.** `test_later_close_after_a_conviction_has_the_state_of_its_job` in `tests/ledger/test_state.py`.
