# After a restart, a corrupt shard stayed in `cache/` until the scrub reached it

**Found by** a model-run review of the journal, and reproduced on real processes: 0.16 to 0.79 s with 1 GiB. The shard was never used, but it
counted as a copy, and the second promise says that the cache holds only verified shards.

**Cause.** A start trusted a file's name and size, and hashed it later.

**Fix.** A start renames every shard to `unverified/`. A shard returns to `cache/` when it has been hashed: at its first use, or by the scrub.

**Rejected.** Hashing everything before the start, which stops a replica for as long as reading its disk takes. Renaming to `staging/`: after a
second restart, a last copy would look like a partial download, and could be evicted.

**Cost.** A shard is read once more before its first use after a start. A replica serves a file to members only once it has hashed it.

**Test.** `test_restarted_cache_holds_a_shard_only_once_it_is_verified` in `tests/cache/test_shard_cache.py`.
The script on real processes passes.
