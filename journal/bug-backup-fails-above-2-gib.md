# A store above 2 GiB could not be backed up

**Found by** a model-run test of the operator's tools. With 2,080 MiB stored, `store backup` failed after 120 s; the quota is 8 GiB.

**Cause.** It read every key in one response, and etcd sends at most 2^31 - 1 bytes.

**Fix.** It streams etcd's snapshot to a temporary file, verifies it, and writes one value at a time; SQLite uses a cursor. `restore` maps
the file instead of reading it. Both are exempt from the quota, which a full store's restore would otherwise reach.

**Rejected.** Paging at one revision: compaction ends a revision after 5 s.

**Cost.** Room for etcd's database beside the backup. The format is unchanged. With 1 GiB in 40,000 keys on SQLite, both commands peaked
below 50 MiB of anonymous memory. The mapped file counts as resident too, but the kernel can reclaim it. No store of 8 GiB was run.

**Test.** `test_backup_and_restore_hold_few_values_in_memory`. The script passes.
