# A gateway refused requests just after a pause

**Found by** the promise check, whose rule "a fault fails only the requests open on a lost gateway" failed in some runs.

**How it showed.** For 0.45 s after a pause of 25 s, new requests got 503 or 429. In three such pauses at 12 requests/s per gateway, 898
of the 901 requests that were open on the gateway when it resumed got 503.

**Cause.** The gateway read its sockets while it renewed its expired lease. If the sockets came first, requests got 503. Otherwise the
whole backlog reached admission at once, and later requests got 429. Admission also took the pause for the members' delay: running prompts
were overdue, and their latency lowered the model's measured speed.

**Fix.** A pause is over 1 s in which the event loop neither ran nor computed, so an overloaded gateway still refuses at once. For as long
as the pause lasted, up to 5 s, a request waits for the lease and for admission. Measurements that span a pause are discarded, and
reservations' deadlines move by its length. The rule is unchanged.

**Cost.** After a pause, a refusal can take 5 s, and an admitted request's deadline starts after that wait. A backlog that needs more than
5 s still causes 429.

**Result.** In six pauses, four of over 21 s, all requests that were sent during or after a pause completed, within 3 s of its end. Three
that were running when the lease expired failed, as they must.

A model-run test of this fix found that a pause of over 10 s during a ledger write still gave the whole backlog 503, because the write had
"failed for 10 s". That now takes a second failure.

**Test.** `test_write_that_times_out_during_a_pause_refuses_no_request`, `tests/gateway/test_pauses.py` and `tests/api/test_pauses.py`.
