# A member that could not store its block stayed its only holder

**Found by** a model-run test of the fixes to placement. The model was down for the 95 s observed, beside three spare members.

**Cause.** A member reported [a block that is not loaded](full-disk-holder.md) only once it was admitted.

**Fix.** It also does so after a load has failed for lack of disk space or memory. A download that finds no source is no fault of the
member.

**Cost.** None.

**Test.** `test_failed_download_is_a_fault_only_if_its_cause_is_local` in `tests/member/test_faults.py`. The script on real processes
passes.
