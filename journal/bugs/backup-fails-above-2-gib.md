# A store above 2 GiB could not be backed up

**Found by** a model-run test of the operator's tools. With 2,080 MiB stored, `store backup` failed after 120 s; the quota is 8 GiB.

**Cause.** It read every key in one response, and etcd sends at most 2^31 - 1 bytes.

**Fix.** It streams etcd's snapshot to a temporary file, verifies it, and writes one value at a time; SQLite uses a cursor. `restore` maps
the file instead of reading it. Both are exempt from the quota, which a full store's restore would otherwise reach.

**Rejected.** Paging at one revision: compaction ends a revision after 5 s.

**Cost.** Room for etcd's database beside the backup. The format is unchanged. With 1 GiB in 40,000 keys on SQLite, both commands peaked
below 50 MiB of anonymous memory. The mapped file counts as resident too, but the kernel can reclaim it.

**At a full quota.** One etcd voter with a quota of 7.25 GiB was filled with 32 KiB values until it refused writes; a shared disk allowed no more.
Its backup had 7.3 GB, and every restored value was read back unchanged. One run each, on 3 busy cores:

| | Time | Command's anonymous memory | etcd's |
|---|---|---|---|
| `backup` | 175 s | 287 MiB | Left by the filling |
| `restore`, in transactions of 1 MiB | 347 s | 113 MiB | 10.9 GiB |
| `restore`, in transactions of 256 KiB | 418 s | 101 MiB | 3.1 GiB |

etcd keeps its latest 5,500 transactions in memory, so the first restore exceeded the 4 GiB that the guide asks for. The batches are now smaller
(`test_restore_transactions_fit_etcds_memory`). A larger value is still a transaction by itself. The backup's comparison of two nodes was not run
at this size.

**Test.** `test_backup_and_restore_hold_few_values_in_memory`. The script passes.
