# A model that failed on every member took the other models' second holders

**Found by** a model-run test of [the replacement of failing holders](refusing-holder-not-replaced.md). One client's retries gave a
block 7 holders in 105 s.

**Cause.** No failing member counted as a holder, and each new one failed too.

**Fix.** Only as many failing members of a block are replaced as it had at its first failure; any others count.

**Cost.** Refusing members that replace other refusing ones stay. A [fixed limit of two](three-refusing-holders-not-replaced.md) failed.

**Test.** `test_block_that_fails_on_every_member_takes_only_two_more` in `tests/coordinator/test_placement.py`.
