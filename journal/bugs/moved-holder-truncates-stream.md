# Republishing truncated a running answer

**Found by** a model-run test of partitions and memory limits. It ended with `length` at 512 of 4,000 tokens.

**Cause.** A step was planned for the members that take new jobs of the block. The stream's own had moved to the new version.

**Fix.** The members of its route count too.

**Test.** `test_stream_is_not_truncated_while_its_moved_members_can_hold_it` in `tests/gateway/test_growth.py`.
