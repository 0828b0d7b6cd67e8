# A restarted replica stopped seeding blocks that its successors lacked

**Found by** a model-run test of suspected losses. Two replicas were added, and the old two restarted during the download. Up to 4 of 4 models could
not be fetched, although every shard was on a disk.

**Cause.** That a block had once been in the share was known only in memory.

**Fix.** A replica seeds every block of which it has a shard, until the rows of both assigned replicas list that block.

**Cost.** None.

**Test.** `test_added_replicas_hold_a_block_only_once_they_have_it` in `tests/replica/test_storage.py` restarts both old replicas.
The script on real processes passes.
