# The loss of the larger replica stopped a model

**Found by** a model-run test of [the limit of a check's memory](unbounded-buffers-and-checks.md). After one long prompt and 64 more
jobs, every request got 429 until that replica returned.

**Cause.** A holder that did not answer still counted as having memory, so the check was offered to no other.

**Fix.** If no holder with enough memory answers, an open check goes to any holder, and a new request of that size gets 503.

A second model-run test stopped the model again with that holder paused during a check, and with it cut off from the coordinator alone. The
smaller holders now follow whenever every larger one is silent or has failed a call. A third test showed that new long requests were still
admitted while the larger holder had no lease, so such a replica now reports no status.

**Cost.** That check may exceed the smaller replica's `max_memory_bytes`.

**Test.** `test_lost_larger_holder_leaves_its_checks_to_the_other` in `tests/gateway/test_replica_status.py`. Each script on real processes passes.
