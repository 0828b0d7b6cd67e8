# Two requests whose ID no client saw were charged

**Found by** the [histories at full size](../promise-check.md): 10,288 credit among 1.29 million requests.

**Cause.** Not established, because that history keeps only sums. Their price is that of ordinary prompts. The only known path is a first write to a connection that its client has left, as in [the abandoned request](abandoned-request-waits-at-scheduler.md).

**Fix.** That bug's. A client that leaves within a round trip of the first write still pays for it, as after any disconnect.

**Test.** `tests/gateway/test_credit_schedules.py` requires that no account pays for more than was written to its connections.
