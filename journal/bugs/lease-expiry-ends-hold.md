# A held stream without a client is lost when its scheduler's lease expires

**Found by** the [check of sites and partitions](../promise-check.md#sites-partitions-the-proxy-and-leases) at ab119a24: one resuming client got 404 `hold_not_found` in a store outage. Its credit was exact.

**Cause.** A scheduler that loses its lease aborts its generations, and `Hold.send` releases a hold on `AbortStream`, because nobody would pay for a replay of its last tokens.
The pause is the front end's: it keeps the sent tokens, and opens a continuation when the lease returns. While the client is between two connections, no front end has the stream, so nothing can continue it.

**Not tried.** The hold could discard its unpaid tokens and accept one more front end, as it does for a failed stream whose tokens were all delivered.
It would also have to outlast the outage: a hold ends after 30 s, while a front end waits up to 120 s for a lease.

**Tests.** The expected failure `test_held_stream_without_a_client_is_resumed_after_the_lease_returns[True]` in `tests/api/test_disconnected_clients.py`. Its other case keeps the lease, and passes.
