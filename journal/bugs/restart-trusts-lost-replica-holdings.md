# A restarted replica gave up a last copy on the word of lost replicas

**Found by** a model-run review of the replicas' fixes. Two of three replicas were lost in turn, and the third restarted. The next `publish` at its quota
deleted the last copy of 1 or 2 of 7 shards.

**Cause.** A replica counts another's silence in its own heartbeats, so after a restart every replica seems live for ten minutes. The rows of two
lost ones still listed a block, so its last holder stopped serving and protecting it.

**Fix.** A row relieves a holder only if it was written since the holder's start, and within about two heartbeats.

**Cost.** For up to a minute after a start, a replica cannot evict blocks that have moved.

**Test.** `test_restarted_replica_is_not_relieved_by_the_rows_of_stopped_ones` in `tests/replica/test_storage.py`.
The script on real processes passes.
