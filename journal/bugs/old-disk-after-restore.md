# A disk from before a restore overrode two intact ones

**Found by** a model-run test of the operator's tools. After a restore, one node started on its earlier disk. Its log was the longest, so it
led; three nodes then served two different databases, one without an acknowledged revocation.

**Cause.** A restored cluster starts again at term 2, with the same cluster and member IDs. The guard compared only log positions.

**Fix.** The leader writes a random store ID before any node logs `store node is serving`, and `reset-membership` renews it. The guard reads
it from the stopped disk. A disk whose ID differs from both others' does not start, and is moved aside rather than deleted. Two IDs without a
majority wait for the operator. A disk with data and no ID, beside two with one, is from before the upgrade, and is treated alike.

**Rejected.** `--initial-cluster-token`: existing clusters cannot change theirs, `--force-new-cluster` keeps it, and three empty nodes would
have to agree on it before they have a log.

**Cost.** One hidden key. Until the first start of this release, disks have no ID, so the upgrade itself cannot tell an earlier one.

**Tests.** `test_disk_from_before_a_restore_is_set_aside` and `tests/store/test_guard.py`. The script passes, with 0 and 2 earlier restarts.
