# A forwarding gateway relayed a revoked model's tokens

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_front_end_writes_no_token_of_a_model_that_only_it_distrusts`.

**Found by** a model-run test of recent fixes. A client paused a forwarded stream, and read on 40 s after the model's revocation. It received, and paid for, more tokens.

**Cause.** [The earlier fix](slow-stream-outlives-revocation.md) dropped only the serving gateway's queue. The forwarding gateway
holds tokens too, and consulted its trust state only when a request arrived.

**Fix.** It requires trust in the manifest just before each write of a stream's events. The serving gateway names the manifest in `Shardex-Manifest`,
because the two may resolve a name differently while it moves.

**Cost.** Members are not paid for the dropped tokens. A forwarded stream also fails if the forwarding gateway loses its trust lease. Its last event is then that
gateway's error, without the `usage` of failed choices.

**Second fix.** A gateway without a connection for delivery reports counted as the client. What it had received was already charged, so it relayed all of that,
also after a revocation. Dropping those tokens would have charged the client for what it was not sent. A stream is therefore forwarded only over such a connection, and
waits up to 3 s for one, which covers a redial. The cost is a 503 for streams between gateways that reach only each other's API port.
`test_request_is_not_forwarded_without_a_connection_for_reports` in `tests/api/test_forwarding.py` shows it.

**Tests.** `test_forwarder_relays_no_token_of_an_untrusted_model` and the one after it in `tests/api/test_billing.py`. On real processes, the client received
only the 182 tokens that had reached its socket before the revocation, and paid for those.
