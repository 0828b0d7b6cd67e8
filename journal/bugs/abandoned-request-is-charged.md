# A request that its client abandoned in a partition is charged

**Found by** the [check of sites and partitions](../promise-check.md#sites-partitions-the-proxy-and-leases): one request cost 48 credit, and its client received nothing.

**Cause.** A client's close does not cross a partition, so the front end takes the connection to be open. The request can start afterwards in two ways:

- The client's kernel delivers it when the partition ends, in one run 26 s late.
- It reached the front end before the partition, and waits there for a scheduler, for up to 10 s (`TAKEOVER_TIMEOUT_S`).

**Fix.** Since d6672bb7, the project's clients reset a connection that they abandon, which discards its unsent bytes. [The API manual](../../docs/api.md#resuming) tells other clients to do so.

**Remainder.** That does not cover the second way, nor a client that closes without a reset. The account pays for the prompt, and for the tokens that are written until the client's reset arrives.
The members did that work and are paid for it, so the ledger's totals are exact.

**Not tried.** A continuation starts only after `confirm_client` has seen a fresh TCP acknowledgement. A new request could do the same after a wait, but that check sends a keep-alive comment.
Its status line would then precede admission, and a refusal could no longer be a 429 or a 503.

**Tests.** `test_abandoned_connection_is_reset_so_that_its_unsent_request_is_dropped` in `tests/api/test_proxy.py`, and the expected failure
`test_request_that_waited_through_a_partition_costs_nothing_if_its_client_has_left` in `tests/api/test_disconnected_clients.py`.
