# A gateway accepted a deleted key after `reset-membership`

**Found by** a model-run test of the operator's tools, by reading. With no coordinator running, a key whose deletion the store had lost was valid again.

**Cause.** Only a coordinator, `backup`, `restore` or `up` expired the keys from before a rollback.

**Fix.** The gateway also refuses a key whose row precedes the rollback. `restore --keep-access` records no rollback.

**Cost.** A second hash of the key per request.

**Test.** `test_key_from_before_lost_writes_is_refused_without_a_coordinator` in `tests/api/test_access.py`.
