# A model that no replica could check was "servable"

**Found by** a model-run test of [the limit of a check's memory](unbounded-buffers-and-checks.md). After a replica restarted with too
little memory for one position, every request got 400, while health read ok.

**Cause.** `is_servable` did not consult the new limit.

**Fix.** It does, and health names memory among the causes.

**Cost.** None.

**Test.** `test_model_that_no_replica_has_memory_to_check_is_unavailable` in `tests/api/test_servable.py`. The script on real processes
passes.
