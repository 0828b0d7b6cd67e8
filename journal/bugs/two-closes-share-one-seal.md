# Two closes of one gateway shared a seal, and both paid

**Found by** the [simulation](../ownership.md#the-simulation). A client had been at the same gateway twice, and paid 16 credit too much.

**Cause.** Both closes joined one transaction, whose single put counted as the seal of each.

**Fix.** A transaction seals each request for one close.

**Test.** `tests/gateway/test_credit_schedules.py`; no directed test.
