# A paused forwarding gateway closed a model in the serving cell

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_checks_do_not_wait_for_a_silent_front_end`.

**Found by** a model-run test of peers' faults. While another cell's gateway was paused, direct requests stalled or got 429 for about 20 s.

**Cause.** A non-streamed answer's checks started once its delivery was known, so that a reversed job would get no paid screen. Without a report, that takes 20 s. But a
check fills its member's audit window from the draw.

**Fix.** The checks start after at most 0.5 s. If the delivery is still unknown, they run as for a reversed job: a replica judges, and no screener is paid.

**Rejected.** Starting them at once. A colluding screener would learn the draw while its requester can still avoid the fee by disconnecting.

**Cost.** In screen mode, replicas judge those answers' screens. The jobs count as stake only once the ledger's standings include them.

**Test.** `test_checks_do_not_wait_for_a_silent_forwarder` in `tests/api/test_billing.py`. On real processes, the longest gap between answers was 0.1 s in three pauses.
