# A restart with a slow clock untainted a disputed request

**Found by** a model-run test of recent fixes. The only gateway restarted during a suspension with a clock 15 minutes slow, and the disputed
request had `tainted: false`.

**Cause.** [The readmission's time](slow-clock-untaints-requests.md) came from the log heads, and the gateway had overwritten its own.

**Fix.** That time is also at least the suspension's, and any earlier readmission's.

**Cost.** None. A request that began just after the suspension, at a gateway that had not learned of it, is not covered while every clock is
slow.

**Test.** `test_restart_with_a_slow_clock_leaves_the_disputed_request_tainted` in `tests/gateway/test_disputes.py`. The script on real
processes passes.
