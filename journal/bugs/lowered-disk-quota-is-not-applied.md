# Idle shards stayed above a lowered quota

**Found by** a model-run test of partitions and memory limits. With `--disk 2MB`, a member without a block kept 7.5 MB.

**Cause.** The quota was applied only when shards were pinned.

**Fix.** The periodic eviction applies it too.

**Test.** `test_idle_shards_are_evicted_down_to_a_lowered_quota` in `tests/cache/test_shard_cache.py`.
