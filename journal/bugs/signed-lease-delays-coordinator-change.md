# A member let its lease expire although a third coordinator worked

**Found by** a model-run test of the operator's tools. Requests got 503 for 7 to 10 s.

**Cause.** A member replaced a connected coordinator only once it had no lease, which signed leases postponed by 90 s.

**Fix.** It does so 20 s after its last renewal through a connection.

**Test.** `test_member_that_lives_on_signed_leases_replaces_a_connected_coordinator` in `tests/coordinator/test_leases.py`.
