# A member whose block exceeded its free disk never got a smaller one

**Found by** a model-run test of peers' input, with honest members only. A model stayed down beside the member.

**Cause.** The member offered its quota, whatever the disk had free. Its fault made it offline, and an offline member kept its block, and so
its fault.

**Fix.** After such a failure the member offers what its disk can hold, until that block would fit. Placement takes a block from any member
that offers too little for it, online or not.

The first version measured the disk once, so freed space was not offered, and it omitted the standby's size. A model-run test of the
change found both.

**Cost.** None.

**Test.** `test_member_offers_less_disk_until_its_block_would_fit` in `tests/member/test_assignment.py`, and
`test_lost_member_that_offers_too_little_for_its_block_loses_it` in `tests/coordinator/test_placement.py`.
