# A gateway that restarted on a full store never opened its API

**Found by** a model-run test of the operator's tools. `status` said that no gateway was reachable, instead of naming the store.

**Cause.** The API opened only after the gateway had written its audit epoch and claimed its log.

**Fix.** If those writes take over 20 s, the API opens anyway. Until they succeed, completions get 503, and health reports `store_unavailable`.

**Cost.** In that state, the log line `API is serving` precedes readiness.

**Test.** `test_api_opens_while_the_store_refuses_the_first_writes` in `tests/gateway/test_service.py`. The script on real processes passes.
