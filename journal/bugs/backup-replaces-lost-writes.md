# A scheduled backup could replace the only copy of lost writes

**Found by** a model-run reading of the operator's tools. After a restore of an older file, `backup` replaced the newer one as soon as the store's revision had passed it.

**Cause.** Revisions order the states of one history, but a restore or a reset starts a second one.

**Fix.** Each backup increments a count in the store, under the current history's ID. A file is replaced only if none of its counts exceeds the store's. Recording the revision of each rollback instead would have needed a list that `reset-membership` extends too.

**Cost.** One write per backup, and one key per history. A file without a count, from an earlier release or of a store that could not write, has only the comparison of revisions.

**Test.** `test_backup_of_lost_writes_is_kept_when_the_revision_passes_it` in `tests/store/test_backup.py`.
