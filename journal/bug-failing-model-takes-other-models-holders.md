# A model that failed on every member took the other models' second holders

**Found by** a model-run test of [the replacement of failing holders](bug-refusing-holder-not-replaced.md). One client's retries gave a
block 7 holders in 105 s.

**Cause.** No failing member counted as a holder, and each new one failed too.

**Fix.** At most two failing members of a block in a cell are replaced; any others count.

**Cost.** Four members that refuse a block's jobs together are not replaced.

**Test.** `test_block_that_fails_on_every_member_takes_only_two_more` in `tests/coordinator/test_placement.py`.
