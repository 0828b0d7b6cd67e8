# A revoked replica registered again after a rollback

**Found by** a model-run test of members behind home routers. After `reset-membership`, health stayed degraded and `publish` failed.

**Cause.** A service wrote its row after each rollback, without a test of its own revocation.

**Fix.** A revoked service does not register, and deletes its row if the revocation returns later.

**Test.** `test_service_that_registered_before_its_revocation_returned_deletes_its_row` in `tests/coordinator/test_registration.py`.
