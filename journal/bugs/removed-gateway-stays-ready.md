# A removed gateway stayed ready

**Found by** a model-run test of members behind home routers. A paused gateway that was removed and then resumed passed `/readyz`, although it could get no partition.

**Cause.** Nothing tested its own row.

**Fix.** `/readyz` fails without the row, and says to restart the gateway. Registering again would undo the operator's removal.

**Test.** `test_gateway_that_is_not_registered_is_not_ready` in `tests/api/test_draining.py`.
