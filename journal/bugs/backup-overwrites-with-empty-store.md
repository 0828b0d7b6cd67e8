# A backup of the emptied store replaced the good backup

**Found by** a model-run test of the operator's tools. A scheduled backup, or `backup` typed for `restore`, ran between emptying the store and
restoring it. It exited 0, and the restore then restored nothing.

**Cause.** `backup` replaced its file unconditionally.

**Fix.** It refuses an empty store. That is not enough, because services that keep running write to an emptied store within seconds. So the
first backup writes a random lineage key, and a file is replaced only by a backup with the same key and no earlier ledger revision. A file
from an earlier release has no key, and is protected by its revision alone.

**Cost.** A backup reads the file that it replaces. After restoring an older backup, the newer file must be moved before its name is reused.

**Tests.** `test_emptied_store_does_not_replace_its_backup` and `test_backup_replaces_only_an_earlier_one`. The script passes.
