# A reversed generation hid its paid repeat

**Found by** a model-run review of the credit fixes, on real processes. A front end lost both its client and its scheduler, and reversed a non-streamed answer's charge. The repeat at a second scheduler was written, paid and lost. The next resume got a third sample, and the account paid 992 instead of 496.

**Cause.** The first scheduler had not learned of the reversal, so it still reported its hold as charged. The search stopped at that hold. Its attachment was refused, and the answer started again.

**Fix.** The front end skips a buffered output's hold if the store shows its part as closed.

**Cost.** None: the front end already read that value.

**Test.** `test_paid_answer_is_preferred_to_a_generation_whose_charge_is_reversed` in `tests/api/test_ownership.py`.
