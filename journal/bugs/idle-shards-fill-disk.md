# A member filled a half-full disk with idle shards, and was then stuck

**Found by** a model-run test of members: 0 bytes free beside 17.3 MB of retired shards, and 20 of 20 requests got 503.

**Cause.** Only the quota evicted, and the default quota is half of the disk's size, whatever else the disk holds.

**Fix.** Before a download, the cache compares the free space with what all pinned shards still need. It evicts idle shards to leave 2 GiB or 10%,
whichever is less. If even half of that cannot stay free, it refuses, evicts nothing and names the cause.

**Cost.** No node fetches into the last 1 GiB, or 5%, of its disk. The spool already refuses jobs there.

**Test.** `test_idle_shards_are_evicted_before_the_disk_is_full` in `tests/cache/test_shard_cache.py`.
The script on real processes passes.
