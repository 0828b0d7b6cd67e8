# The treasury paid for an answer that was sent

**Found by** a model-run review of the journal. An independent history had two such requests.

**Cause.** Only the scheduler's log could confirm a provisional charge, and the front end never learned whether it had.

**Fix.** Each heartbeat's reply says up to when the scheduler's confirmations are durable. The front end confirms the others in its own log, when the link is lost or after 5 s. A second confirmation has no effect.

**Cost.** No write without a fault. If the front end is lost before its close arrives, nobody knows the outcome, and the treasury still pays.

**Test.** `test_front_end_confirms_a_sent_answer_that_its_scheduler_has_not` in `tests/api/test_ownership.py`.
