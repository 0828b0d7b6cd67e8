# A failed write to the spool kept a member offline for good

**Found by** a model-run test of the fixes to placement. After a failed write and a republish, the member stayed offline although its disk
had room.

**Cause.** Only a job's write cleared [that fault](full-disk-holder.md), and an offline member without a block gets no job.

**Fix.** The fault lasts 30 s after the latest failed write.

**Cost.** A member whose disk still fails is a holder again until its next job.

**Test.** `test_failed_write_stops_being_a_fault_without_another_job` in `tests/member/test_faults.py`. The script on real processes passes.
