# A resume after a conviction paid for two answers

**Found by** a model-run test of earlier fixes. An answer of 476 credit cost 833.

**Cause.** The held answer was sent and paid. It was then repeated because of the conviction, which refunded only the convicted member's job.

**Fix.** The repeat's opening names what the first answer's honest members have earned, and the treasury pays that much of it. Reversing the first charge would have taken honest members' pay, and an unpaid repeat would have taken that of the second chain.

At first each resume got a subsidized repeat of its own; a model-run review got 12 answers for a quarter of their price. The repeat is now the next part of the choice's [ownership](../ownership.md), and replaces the first hold.

**Cost.** The treasury pays at most the first answer's price. It also does if another front end still has that answer, and then does not send it.

**Test.** `test_paid_answer_that_is_repeated_after_a_conviction_costs_no_honest_job_twice` in `tests/api/test_ownership.py`.
