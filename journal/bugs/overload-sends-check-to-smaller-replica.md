# An overloaded replica lost a check to one that was too small

**Found by** a model-run review of the fix for [a lost larger replica](dead-larger-replica-stops-model.md).

**Cause.** A replica counts as failing for five timeouts after one error. In that time, a refusal for overload also passed the check to the holders with too little memory.

**Fix.** Such a refusal shows that the larger holder works, so the check waits for it.

**Cost.** That wait.

**Test.** `test_overloaded_larger_holder_keeps_its_check_after_an_earlier_failure` in `tests/gateway/test_replica_status.py`. The bug has no script.
