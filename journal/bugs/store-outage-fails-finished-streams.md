# A store outage failed streams that had delivered every token

**Found** with real processes. In a loss of quorum of 25 s or more, 23 streams had delivered all of their tokens, ended with an error, and were charged in full. Every other stream failed too.
Release 066d9f5 does the same.

**Cause.** A stream's last event follows its durable record, and `Engine._fail_stalled_requests` failed every request once the store had accepted no write for 20 s. An expired lease was final too.

**Fix.** Both are now an `OutageError`, which interrupts a stream as the loss of its scheduler does. The front end continues it once it has a lease, for up to 120 s. A complete stream waits as
long for its record, and then ends with `"jobs": null`.

**Rejected without being built:** pausing the generation at its scheduler. That saves a second request ID, but it needs the same recomputation, since members drop their jobs with their leases.
It would also hold a stream for two minutes at a scheduler that alone is cut off from the store, while others could serve it.

**Cost.** A response can now complete without a durable record, after 140 s of an outage. It then names no jobs, and if both of its gateways are lost before the store returns, its last 25 s are unpaid.

**Remainder.** A stream whose client has left more than the socket's buffer unread when the lease expires still failed, until [a later fix](unread-stream-fails-in-outage.md).

**Slow disks** had another cause. At 500 ms per fsync, one round trip to etcd took up to 3.5 s, and a confirmed call needs two or three, which shared one timeout of 5 s. In 35 s, 54 requests were refused and
24 failed, of 78. With a timeout per round trip, none of 121 failed in 90 s, and 3 were late.

**Tests.** `tests/e2e/test_store_faults.py`, and those with `outage` or `lease` in their names in `tests/api/test_billing.py`.
