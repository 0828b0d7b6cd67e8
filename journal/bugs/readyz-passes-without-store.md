# A gateway that refused every key was ready

**Found by** a model-run test of the operator's tools. A balancer sent half of all requests to a gateway that was cut off from the store.

**Cause.** The coordinators renewed its lease, and `/readyz` ignored the age of the keys.

**Fix.** It fails while the keys are unconfirmed. A background task confirms them, so it recovers without traffic.

**Test.** `test_gateway_that_cannot_confirm_keys_is_not_ready` in `tests/api/test_draining.py`.
