# After `reset-membership`, a lost conviction did not return

**Found by** a model-run test of the operator's tools. The survivor had missed a conviction. A minute later the member was `active` with
pending credit; only restarting the coordinators convicted it again.

**Cause.** Coordinators answered leases from their log in memory, and compared it with the store only at start. A mirror also noticed lost
writes only if it read before the store's revision had caught up.

**Fix.** The guard writes a `rollback` key with the new store ID. Every refresh reads it, and a change reloads the whole table. The
coordinator then returns its log's revocations before it grants another lease.

**Cost.** One more key in each refresh.

**Tests.** `test_running_coordinator_returns_lost_revocations_and_expires_older_keys`,
`test_mirror_drops_lost_rows_although_the_revision_has_caught_up`. The script needed a new admin key after the recovery. The script passes.
