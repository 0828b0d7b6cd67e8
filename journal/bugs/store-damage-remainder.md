# A listing of keys returned a damaged one

**Found by** a model-run review, and shown by a model-run test of the operator's tools. With one bit flipped in SQLite's index, a request's lookup omitted the jobs of its continuation.

**Cause.** A checksum covers the key and the value, and a listing reads no value. Only the two indexes' counts were compared. On etcd, two nodes confirm every listing.

**Fix.** Each listed key and revision is compared with the table's own copy. Verifying the checksum would read every value, including whole blobs.

**Cost.** One lookup by row ID for each listed key.

**Not fixed.** Two disks that differ, each with valid checksums, and no third: nothing says which is right, so the [operator decides](damaged-leader-is-copied.md).

**Test.** `test_damaged_key_is_never_listed` in `tests/store/test_sqlite.py`.
