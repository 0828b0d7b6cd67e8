# An abandoned status query logged "Task exception was never retrieved"

**Found by** a model-run test of clients, during a store outage.

**Cause.** Callers share one run of a query. If all of them had disconnected when it failed, nobody read its exception.

**Fix.** The exception is marked as retrieved. The same line was also seen from streamed batches under faults, which is not explained.

**Cost.** None.

**Test.** `test_failure_of_an_abandoned_query_is_not_logged` in `tests/api/test_servable.py`. The script on real processes passes.
