# A full disk during a rollback of drafts logged a traceback

**Found by** a model-run load test with full disks. The member failed its whole batch, and did not report its spool's fault.

**Cause.** A rollback writes to the spool in `complete_step`, outside the handler for the batch's own write.

**Fix.** That error fails its job, and sets `write_error`, like any other failed write.

**Test.** `test_full_disk_during_a_rollback_fails_the_job_and_is_reported` in `tests/gateway/test_speculation.py`.
