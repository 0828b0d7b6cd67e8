# Accepting SQLite's lost writes revived a deleted admin key

**Found by** a model-run test of the operator's tools. A damaged frame of the write-ahead log dropped the deletion. The operator deleted
`PATH.revision`, as the error said.

**Cause.** That path, unlike a restore, did not mark a rollback.

**Fix.** Detecting the loss writes `PATH.lost-writes`. The first connection that opens afterwards marks the rollback, and deletes the file. A missing
`PATH.revision` alone marks nothing, because an earlier release's store has none.
`up` then kept its saved keys, which the coordinator expired moments later, so it now expires them before it checks them.

**Cost.** Keys and unused invitations must be reissued, as after a restore.

**Test.** `test_damaged_write_ahead_log_is_an_error_instead_of_an_earlier_state` in `tests/store/test_sqlite.py`, and the resumed `up` of `tests/e2e/test_up.py`.
The script on real processes passes.
