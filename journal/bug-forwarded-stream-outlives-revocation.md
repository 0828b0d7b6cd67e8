# A forwarding gateway relayed a revoked model's tokens

**Found by** a model-run test of recent fixes. A client paused a forwarded stream, and read on 40 s after the model's revocation. It received, and paid for, more tokens.

**Cause.** [The earlier fix](bug-slow-stream-outlives-revocation.md) dropped only the serving gateway's queue. The forwarding gateway
holds tokens too, and consulted its trust state only when a request arrived.

**Fix.** It requires trust in the manifest just before each write of a stream's events. The serving gateway names the manifest in `Shardex-Manifest`,
because the two may resolve a name differently while it moves.

**Cost.** Members are not paid for the dropped tokens. A forwarded stream also fails if the forwarding gateway loses its trust lease. Its last event is then that
gateway's error, without the `usage` of failed choices.

**Remainder.** A gateway without a connection for delivery reports counts as the client. What it has received is already charged, so it relays all of that:
otherwise the client would pay for tokens that it was not sent.

**Tests.** `test_forwarder_relays_no_token_of_an_untrusted_model` and the two after it in `tests/api/test_billing.py`. On real processes, the client received
only the 182 tokens that had reached its socket before the revocation, and paid for those.
