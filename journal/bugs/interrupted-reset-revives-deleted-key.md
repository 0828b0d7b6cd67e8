# An interrupted `reset-membership` revived a deleted admin key

**Found by** a model-run test of the operator's tools. The survivor was killed after etcd had reset its membership, and started again without the
option. No key expired.

**Cause.** Only the process's memory knew that the rollback still had to be written to the store.

**Fix.** The node writes the file `reset-in-progress` before it touches the log, and deletes it once the store has the rollback. Every start checks
for it.

**Cost.** A crash just before the deletion, or an abandoned reset, expires the keys once more than necessary.

**Test.** `test_interrupted_reset_marks_the_rollback_at_the_next_start` in `tests/store/test_etcd_faults.py`. The script on real processes passes.
