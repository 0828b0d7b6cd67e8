# A holder that could not reload its block was never replaced

**Found by** a model-run test of the operator's tools. A restarted sole holder failed to load its block, and the model stayed down for 347 s beside a
spare member.

**Cause.** Only a member that had never been admitted had a timeout.

**Fix.** An admitted block that is not loaded is one of the [faults that a member reports](full-disk-holder.md).

**Cost.** None of its own.

**Test.** `test_admitted_block_that_is_not_loaded_is_a_fault` in `tests/member/test_faults.py`. The script on real processes passes.
