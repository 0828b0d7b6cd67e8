# One corrupt row ended every service

**Found by** a model-run test of the operator's tools. One flipped bit in an API key's row made every service exit, while `store backup`
replaced the good backup.

**Cause.** A malformed row was the caller's error, and a backup copied values unchecked.

**Fix.** [Checksums](bit-flip-spreads-between-store-disks.md). On etcd, another node answers. On SQLite, the store is unavailable,
services keep running and log the key, and `backup` fails and keeps its file.

**Rejected.** Skipping the row: it might be a revocation.

**Cost.** With SQLite, the co-op is down until a backup is restored.

**Tests.** `test_flipped_bit_is_an_error_or_changes_nothing` in `tests/store/test_sqlite.py`. The script passes.
