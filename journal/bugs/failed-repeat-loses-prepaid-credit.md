# A failed repeat makes the account pay for honest jobs twice (open)

**Found by** a model-run review of the credit fixes, on real processes. A non-streamed answer was written and lost, and one of its four members was convicted. The members paused during its repeat, which failed with 503. After the next resume, the account had paid 728 instead of 416.

**Cause.** Only the first hold's record and the repeat's opening have the credit that the honest members kept. The repeat's admission releases the first hold, and its failure releases its own. So the next resume starts a new generation at the full price.

**Not tried.** `Ownership` could store that credit until a repeat is charged. That changes a stored value, and must still allow only one subsidy per answer.

**Test.** The failing repeat of `test_paid_answer_that_is_repeated_after_a_conviction_costs_no_honest_job_twice` in `tests/api/test_ownership.py` is an expected failure.
