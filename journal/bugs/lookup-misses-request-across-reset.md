# A request that was open across `reset-membership` was charged, but not found

**Found by** a model-run test of the fixes to credit.

**Cause.** A request ID names the sequence after which its record lies. The log had returned to an earlier one.

**Fix.** The head records the sequence that survived, and when. The search for an older ID starts there.

**Cost.** Two more fields in a head.

**Test.** `test_request_that_began_in_lost_batches_is_found` in `tests/accounting/test_archive.py`.
