# Idle shards kept a member's spool from having room

**Found by** a model-run test of members. Other files took the disk under 5% free. The member refused every job, although an unpublished
model's shard held 23% of the disk.

**Cause.** Only a download evicted shards for free space.

**Fix.** A member also does so every 5 s, once its assigned block is loaded or it has none.

**Cost.** None.

**Test.** `test_idle_shards_are_evicted_when_other_files_fill_the_disk` in `tests/cache/test_shard_cache.py`, and
`test_member_evicts_only_once_its_assigned_block_is_in_use`. The script on real processes passes.
