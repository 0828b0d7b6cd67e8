# A request that its client abandoned in a partition is charged

**Found by** the [check of sites and partitions](../promise-check.md#sites-partitions-the-proxy-and-leases): one request cost 48 credit, and its client received nothing.

**Cause.** A client's close does not cross a partition, so the front end takes the connection to be open. The request can start afterwards in two ways:

- The client's kernel delivers it when the partition ends, in one run 26 s late.
- It reached the front end before the partition, and waits there for a scheduler, for up to 10 s (`TAKEOVER_TIMEOUT_S`).

**Fix.** Since d6672bb7, the project's clients reset a connection that they abandon, which discards its unsent bytes. [The API manual](../../docs/api.md#resuming) tells other clients to do so.

That did not cover the second way. So a request that has waited for over 1 s now starts only after a fresh TCP acknowledgement, which a client that has left answers with its reset.

I had assumed that this needs bytes of the response, whose status line would then precede admission. But lowering `TCP_KEEPIDLE` makes Linux send a keep-alive probe at once. It also works for an answer that is not streamed,
and costs such a request one round trip. A request that starts before its client leaves is charged for what is written, as after any disconnect.

**Tests.** `test_abandoned_connection_is_reset_so_that_its_unsent_request_is_dropped` in `tests/api/test_proxy.py`, and
`test_request_that_waited_through_a_partition_costs_nothing_if_its_client_has_left` in `tests/api/test_disconnected_clients.py`.

A request could also [wait after its opening](abandoned-request-waits-at-scheduler.md).
