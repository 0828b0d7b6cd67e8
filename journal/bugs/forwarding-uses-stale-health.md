# A gateway refused to forward to a target that had recovered

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_paused_scheduler_loses_its_open_request_and_is_used_once_it_recovers`.

**Found by** a model-run test of the clients: 503, 15 s after the target had resumed.

**Cause.** Probing ended 10 s after the last request, and the next request used the last result, whatever its age.

**Fix.** An unhealthy target is probed until it recovers or leaves the registry. That costs one probe per 0.5 to 2 s.

**Test.** `test_target_that_recovers_long_after_its_last_request_is_healthy` in `tests/api/test_forwarding.py`. The script on real processes passes.
