# A held stream without a client is lost when its scheduler's lease expires

**Found by** the [check of sites and partitions](../promise-check.md#sites-partitions-the-proxy-and-leases) at ab119a24: one resuming client got 404 `hold_not_found` in a store outage. Its credit was exact.

**Cause.** A scheduler that loses its lease aborts its generations, and `Hold.send` released a hold on `AbortStream`, because nobody would pay for a replay of its last tokens.
The pause is the front end's: it keeps the sent tokens, and opens a continuation when the lease returns. While the client is between two connections, no front end has the stream, so nothing can continue it.

**Fix.** The hold keeps exactly the paid tokens, and one more front end may attach and continue the stream; [the journal of holds](../holds.md#interrupted-streams) has the design.
The time without a lease does not count toward its 30 s, and the proxy keeps trying for 120 s more while gateways refuse it.

**Tests.** `test_held_stream_without_a_client_is_resumed_after_the_lease_returns` in `tests/api/test_disconnected_clients.py`, and `test_hold_does_not_expire_while_the_lease_has` in `tests/gateway/test_holds.py`.
