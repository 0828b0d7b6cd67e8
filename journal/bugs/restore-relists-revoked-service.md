# A restore listed a revoked service again

**Found by** a model-run test of the operator's tools. `api-key claim` then gave members a revoked gateway's URL, to which they sent their key, and a
revoked replica made `publish` fail.

**Cause.** `revoke --service` writes the revocation and deletes the service's row. After a restore, a coordinator repeated only the first.

**Fix.** It deletes the row too, before it writes the revocation, so that an interruption repeats both.

**Cost.** None.

**Test.** `test_restored_revocation_removes_the_row_that_a_backup_returned` in `tests/coordinator/test_service_revocation.py`. The script on real
processes passes.
