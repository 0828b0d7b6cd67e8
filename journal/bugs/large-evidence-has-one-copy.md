# Evidence above 256 MiB had one copy

**Found by** a model-run review of the journal. It was not reproduced at that size; the test lowers the limit.

**Cause.** The convicting replica kept the file, and readers asked only that replica.

**Fix.** Two replicas, chosen as for a block, fetch each file, verify its digest and rename it into place (`replica/evidence_copies.py`). They hash
it at a start, after a change and daily, and replace a missing or corrupt one. Readers try every replica, and continue at the same chunk.
`shardex_degraded_segments` counts a file with one copy.

**Rejected.** Waiting for the second copy before the conviction: an absent replica would keep a cheater active.

**Cost.** Up to three copies of each file. Until the first transfer ends there is still one.

**Test.** `test_large_evidence_survives_the_loss_of_each_disk_in_turn` in `tests/replica/test_storage.py`.
