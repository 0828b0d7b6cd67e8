# The treasury paid for an answer that was never sent

**Found by** seed 3003 of the credit simulation: 48 credit, without a crash. It was not shown on real processes.

**Cause.** The front end had the record of a non-streamed answer, lost its link to the scheduler, and then its client. The scheduler gave it up after 20 s, and left the charge to the treasury. The front end recorded the outcome itself only if the answer was sent, or if the record never arrived.

**Fix.** It watches an unsent answer's charge like a [sent one's](treasury-pays-sent-answer.md), and reverses it with a close, unless an earlier front end may have sent it.

**Cost.** No write without a fault.

**Test.** `test_charge_of_an_unsent_answer_is_reversed_if_its_scheduler_never_learns_that` in `tests/api/test_ownership.py`.
