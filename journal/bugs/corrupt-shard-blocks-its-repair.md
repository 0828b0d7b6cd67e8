# On a full disk, a corrupt shard took the space that its replacement needed

**Found by** a model-run review of the replicas' fixes. With 1 MiB free, a 4 MiB shard with one flipped bit was never repaired.

**Cause.** [An earlier fix](scrub-no-refetch.md) kept every shard that failed a read in `unverified/`, even one that was readable and wrong.

**Fix.** Such a shard is hashed as at a start. It moves to `staging/`, and only its corrupt chunks are fetched, into the same file. A staged
file that is fully allocated needs no free space.

**Cost.** One read of the shard. An unreadable one still needs room for a second file.

**Test.** `test_corrupt_shard_is_repaired_in_place_on_a_full_disk` in `tests/cache/test_shard_cache.py`.
The script on real processes passes.
