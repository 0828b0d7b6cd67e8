# `context_length` counted members that could not serve yet

**Found by** a model-run test of partitions and memory limits. It was 8,192 instead of 897 while larger members downloaded.

**Cause.** A partition's coverage counted every online member.

**Fix.** It counts the admitted ones.

**Test.** `test_context_length_counts_only_admitted_members` in `tests/coordinator/test_rosters.py`.
