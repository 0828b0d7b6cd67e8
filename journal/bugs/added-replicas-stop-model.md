# Adding two replicas stopped a model until they had downloaded it

**Found by** a model-run test of the operator's tools. 220 of 220 requests got 429, while the old replicas held every block.

**Cause.** A replica was a block's holder from its registration on.

**Fix.** `list_holders`, which checks, token selection, admission and health all use, returns the replicas whose row in `holdings` lists the block.
Only if there is none does it return the assigned ones. A restarted replica keeps listing the files that it has not hashed yet: a check hashes its
block on demand, and need not wait for the rest of the disk.

**Cost.** One store write per change of a replica's files, at most two a second, and one a minute otherwise.

**Test.** `test_added_replicas_hold_a_block_only_once_they_have_it` in `tests/replica/test_storage.py`.
The script on real processes passes; 400 of 400 requests succeeded.
