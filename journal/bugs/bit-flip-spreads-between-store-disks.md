# One flipped bit changed a balance on every store disk

**Found by** a model-run test of the operator's tools. One bit in one stopped node's database turned 1,000,000 into 475,712. After a rolling
restart, all three disks held the wrong value, and `check-ledger` passed.

**Cause.** Neither bbolt nor SQLite has checksums of its data. The guard compared only log positions, and every `REJOIN` discarded an intact
disk for the leader's.

**Why not etcd's checks.** By its documentation and `etcdserver/corrupt.go`, the initial check compares only with peers that are running, at the
same compacted revision, and does not say which side is wrong. The periodic check raises an alarm that stops the whole cluster, and blames the
follower even if the leader is damaged. Neither decides between two disks, or helps with the only one.

**Fix.** A disk verifies itself, and a comparison covers the rest.

- The client stores a checksum with each value, and treats a mismatch as that node's failure. Existing values cannot be rewritten, because
  their revisions order the ledger, so the guards record their checksums once, after a majority has agreed on the data.
- The guard reads the log and the bbolt file before etcd starts (`store/bolt.py`, `store/etcd_database.py`). A damaged disk counts as empty.
- Before a `REJOIN`, and periodically, each running node verifies a snapshot and reports its digest at a common revision.
- SQLite has a checksum per row, compares its two indexes, and records its revision outside the database, since it drops a damaged WAL silently.

**What the first attempt missed.** Flipping every bit near data in a small database showed that a damaged field number empties a value, that
a damaged key hides behind a later write of that key, and that a negative revision in SQLite's index hides a row. With these fixed, no flip of
a non-zero byte of the SQLite file changes a result. In etcd's, 8 of 106,104 flips pass the disk's own check: 7 turn a deletion not yet
compacted into that of another existing key, and one points the root at a stale page. Only the comparison finds those.

**Remains.** Between two comparisons, a running node can return a damaged key in a keys-only listing, and etcd can send its snapshot to a
peer that is 5,000 entries behind ([fixed later](damaged-leader-is-copied.md)).

**Cost.** 16 bytes and one hash per value; SQLite schema 2, and one more query per selector. A copy of the database on each node, for about
1% of the time. Every start reads the whole disk. Of two running nodes, a damaged one now stops the store instead of answering. The file reader is tested with
etcd 3.4.23 and 3.5.16.

**Tests.** `tests/store/test_etcd_damage.py`, `test_etcd_database.py`, `test_sqlite.py` and `test_guard.py`. The script passes, with its search
pattern changed to the ledger's new version byte.

Later, 46 checks of the disks, backups and SQLite were disabled one at a time. The tests missed 13, and a 14th had no test: five checks of
bbolt's pages, two of deletions and compaction, the log's checksums and length, watches, exports, both checks of the peers before a `REJOIN`,
and the removal of a deleted SQLite store's revision file. Each now fails a test.
