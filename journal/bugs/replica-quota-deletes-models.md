# Lowering the replicas' quota deleted a model

**Found by** a model-run test of members and replicas. Two replicas restarted with `max_disk_bytes` below their cache's size, and both deleted the
same block.

**Cause.** That of [the restart](replica-restart-deletes-last-copy.md). Also, opening a shard that was already on disk failed above the quota.

**Fix.** Seeded shards are protected, and the quota refuses only shards that need new space.

**Cost.** A replica stays above a lowered quota until models are revoked or their blocks move to added replicas.

**Test.** `test_restart_without_space_for_the_share_deletes_no_shard[lowered quota]` in `tests/replica/test_storage.py`, and
`test_protected_shards_stay_usable_above_a_lowered_quota` in `tests/cache/test_shard_cache.py`.
The script on real processes passes.
