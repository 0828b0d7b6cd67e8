# A rolling restart refused forwarded requests

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_request_waits_for_a_restarted_gateway_while_the_other_drains`.

**Found by** a model-run test of recent fixes: 17 of 2,472 non-streamed requests got 503 while the cell's other gateway served. An
intermittent failure in `tests/api/test_billing.py` had a related cause.

**Cause.** [A request waits for a connection for reports](forwarder-charges-for-dropped-answer.md), but stopped waiting once any target
had one, even a draining gateway whose API port was closed. Also, a stall of the forwarding process for over 1 s timed out its dial of the
only target.

**Fix.** After a refused dial, the request waits for the remaining targets. It gives them up as stopped only after a new probe. The last
target is dialled again after a timeout.

**Cost.** The 503 for a cell whose gateways are all down takes 1 s longer, and up to 2 s longer if its only gateway drops packets.

**Test.** `test_request_waits_for_a_restarted_gateway_while_the_other_drains` and the next in `tests/api/test_forwarding.py`. The script on
real processes had no failure in 2,416 requests. `test_model_behind_a_stopped_gateway_is_unavailable` had stopped covering a closed API
port, and covers it again.
