# A member was assigned a block that just exceeded its `--disk`

**Found by** a model-run review of placement. A member whose limit equalled a block's file was assigned it, and stayed idle: "the shards in use need 804896 bytes,
over quota_bytes=804864".

**Cause.** The cache also counts each shard's Merkle leaves, 32 bytes per chunk, and placement did not.

**Fix.** Placement uses the cache's size of each shard.

**Cost.** None.

**Test.** `test_block_fits_a_cache_whose_quota_is_its_estimated_size` in `tests/coordinator/test_members.py`. The script passes.
