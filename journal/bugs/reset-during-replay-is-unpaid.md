# Two resets got a whole answer for under half of its price

**Found by** a model-run test of the ledger, with `n: 8` and no fault.

**Cause.** That of [the last unpaid tokens](last-tokens-unpaid-after-close.md): a write to a closing connection was dropped, and the output still ended as delivered.

**Fix.** That bug's, in 7a941346. The script passed there.

**Test.** `test_last_tokens_that_meet_a_closed_connection_are_paid_once_they_are_replayed` in `tests/api/test_holds.py`.
