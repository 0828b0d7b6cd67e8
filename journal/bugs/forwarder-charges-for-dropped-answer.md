# A forwarding gateway dropped an answer that was already charged

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_answer_of_an_untrusted_model_is_neither_sent_nor_charged`.

**Found by** a model-run test of recent fixes. A gateway had no connection for delivery reports, and then lost its trust lease. The client
got 503, and paid 1,608 credit.

**Cause.** Without that connection, the serving gateway charged a non-streamed answer once the forwarding one had it. [The test of
trust](buffered-answer-outlives-revocation.md) then dropped it.

**Fix.** No request is forwarded without that connection, as was already so for streams. `is_servable` requires it too. Sending the answer
instead could deliver a revoked model's.

**Cost.** Non-streamed requests also get 503 between gateways that reach only each other's API port, and wait up to 3 s for a redial.

**Test.** `test_request_is_not_forwarded_without_a_connection_for_reports` in `tests/api/test_forwarding.py`. Three other tests there now
give their target that connection; their assertions are unchanged.
