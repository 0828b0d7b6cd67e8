# A move to new hosts after `reset-membership` revived a deleted key

**Found by** a model-run review of the store. After `reset-membership`, the operator ran `backup` and `restore --keep-access` before any
coordinator had started. A deleted admin key then granted credit.

**Cause.** Only a coordinator expired the keys that precede a rollback. It tells them by their revisions, which a backup lacks.

**Fix.** `backup` first expires them itself, and prints the counts.

**Cost.** A backup reads the tables of keys and invitations once more.

**Test.** `test_backup_after_lost_writes_holds_no_valid_earlier_key`. The script passes.
