# Colluders could gather on the smallest block

**Found by** a model-run review of placement. With the real planner and 24 of 480 members colluding, those that offered room for only the smallest block were 8 of its 16 loaders. Giving up a block and taking another, 90 times, gained nothing.

**Cause.** A member gets a block that fits the capacity that it states, and a block's screeners were all members that had loaded it. Screen mode assumes that at most a third of them collude.

**Fix.** A member whose offer fits under half of all blocks keeps its block and its jobs, but screens nothing, and placement adds other screeners. Its row records that offer, because it would keep the block after offering more. The record ends when it gets a block that the offer excluded, or most blocks fit the offer. Members' rows therefore have version 3.

**What remains,** by reading. An offer that fits just half of the blocks doubles the colluders' share of those. They are also a larger share of a block that few honest members have room for, and a second set of identities can fill the gaps that the first leaves. Replica mode, the default, assumes nothing.

**Test.** `test_few_colluders_cannot_become_a_third_of_the_screeners_of_a_block` in `tests/coordinator/test_placement.py`. It counted all loaders while it was an expected failure, and now counts those that may screen.
