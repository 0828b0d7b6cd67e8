# A flipped bit in a snapshot file kept the store down

**Found by** a model-run test of the operator's tools. After all three nodes restarted, the damaged one resumed, its etcd exited 30 times in
45 s, and an intact node waited for it. Nothing was lost.

**Cause.** The guard verified the log and the database, but not `member/snap/*.snap`. A node that has just joined has only one such file.

**Fix.** A disk is damaged if the log names snapshot files and none matches its CRC-32C, as etcd's `snapshotter.go` computes it. A file that
the log does not name is ignored: all nodes write one at about the same time, so a power cut could tear all three.

**Cost.** One more small file is read before etcd starts. A missing file is not detected, and still needs the documented step.

**Test.** `test_disk_without_an_intact_snapshot_file_is_replaced` in `tests/store/test_etcd_damage.py`. The script on real processes passes.
