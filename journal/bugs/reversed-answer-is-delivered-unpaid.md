# An answer was delivered after its charge had been reversed

**Found by** a model-run test of recorded histories under faults. Up to 9 of 20 resumed answers were free, and their members lost their pay.

**Cause.** A front end that lost its scheduler reversed the charge in its own log. The hold never learned of that, and replayed the result.

**Fix.** The [ownership rule](../ownership.md): a reversal first closes the part in the store, which only the latest front end may. After it, an attachment fails and the answer is generated again.

**Test.** `test_answer_whose_charge_is_reversed_is_not_replayed` in `tests/api/test_ownership.py`.
