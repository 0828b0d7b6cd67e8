# A paid answer is charged again while its scheduler is silent (open)

**Found by** a model-run review of ownership, by reading. It was shown only in a test. An answer is written, but no event of it reaches the client, which resumes at a gateway that does not reach the scheduler. The answer starts again, and both are charged.

**Cause.** An uninterrupted choice has no key in the store, and a client without an event names no scheduler. So the front end cannot tell a paid answer from a request that never started.

**Not tried.** A 503 while any scheduler is silent would delay every young request after a crash, until that is declared 0.5 to 5 s later, and would not help once it is. A key for every held answer would add a write to each.

**Test.** `test_paid_answer_is_not_generated_again_while_its_scheduler_is_silent` in `tests/api/test_ownership.py` is an expected failure.
