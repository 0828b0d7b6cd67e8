# A paid answer was shown as reversed

**Found by** a model-run test of recorded histories under faults. The lookup showed 0 for answers that were charged and paid.

**Cause.** The race of [the reversed answer](reversed-answer-is-delivered-unpaid.md) in the other order. The settler ignored a reversal after the confirmation, and the lookup did not.

**Fix.** A front end writes no reversal once another has attached. A lookup also shows `subsidized` if any part is, and not only the first.

**Test.** `tests/gateway/test_credit_schedules.py` compares every lookup with its account's charge.
