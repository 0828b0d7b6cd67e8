# A shard that failed with any error but EIO still counted as a copy

**Found by** a model-run review of the replicas' fixes. After `chmod 0`, the scrub failed, health stayed "ok", and the shard was never replaced.
File systems report damage as EUCLEAN or EBADMSG, which took the same path.

**Cause.** The cache listed the errors that mean damage, and trusted the shard after any other.

**Fix.** It lists the errors that do not: a lack of descriptors or memory. Any other withdraws the shard, or its leaves.

**Cost.** None.

**Test.** `test_read_error_withdraws_a_shard_unless_the_process_lacks_resources` in `tests/cache/test_shard_cache.py`.
The script on real processes passes.
