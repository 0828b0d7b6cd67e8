# A replica never fetched again a shard that its scrub had deleted

**Found by** a model-run test of members and replicas. One flipped bit, a restart, and the shard was still absent after 60 s. The same fault on the
other replica lost the model.

**Cause.** The seeder marked a file durable once, before the scrub had reached it, and nothing told it of the eviction. A running replica also never
looked at a shard that nobody read.

**Fix.** A file's durability is read from the cache, and is no longer remembered. Every 5 s each seeded file hashes those of its shards that are
unverified, changed on disk or last hashed a day ago, and fetches what is missing. A shard that is found corrupt at a start keeps its intact chunks.
One that fails a read waits in `unverified/` until a download replaces it, so a restart recovers a last copy after a temporary error.

**Cost.** A replica reads its whole cache once a day, in one thread.

**Test.** `test_damaged_shard_is_fetched_again` in `tests/replica/test_storage.py`, and `test_bit_rot_in_a_running_cache_…` and `test_unreadable_shard_is_kept_…` in
`tests/cache/test_shard_cache.py`.
The script on real processes passes.
