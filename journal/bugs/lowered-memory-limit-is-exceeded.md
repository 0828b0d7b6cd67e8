# A restarted member loaded a block above its new limit

**Found by** a model-run test of partitions and memory limits. With `--memory 340MiB` it reached 406 MiB.

**Cause.** Its first report was answered with its former assignment, and an idle member accepted any block.

**Fix.** It refuses a block that placement would not assign under its present limit.

**Test.** `test_block_above_the_members_own_limit_is_not_loaded` in `tests/member/test_reservations.py`.
