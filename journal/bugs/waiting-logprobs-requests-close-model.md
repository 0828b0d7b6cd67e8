# Two requests that waited for a replica closed their model

**Found by** the model-run test of the API's clients. While the replica was paused, two `logprobs` requests made the
gateway refuse 25 of 25 plain requests of another account, although the members were idle.

**Cause.** Admission counts the age of a prompt without a token as the members' delay. It learned of a first token only
after the replica had selected it.

**Fix.** A step's latency is recorded when the members commit it, before the selection. That also excludes the wait
for a schema's mask, and frees a failover's recomputation slot at that time.

**Cost.** None found.

**Test.** `test_requests_that_wait_for_a_replica_do_not_close_their_model` in `tests/gateway/test_generation.py`. The
reproduction on separate processes now passes.
