# Continued streams waited up to 100 s for their closes

**Found by** the run of [the adoption cascade](adoptions-fence-running-gateways.md), where 3,439 streams ended with the client's timeout. A continuation's tokens do not wait for the
close of its earlier part, but the response's end does. Gateways sent 7,900 seals within 24 s of the cut, retries included, but had finished only 2,200 closes by then, and 45 to 70 per second for the next 80 s.
The run has no record of single requests, so it is an inference that these are the streams that timed out.

**Cause.** A close that draws a check first claims the member. Each did so alone, under the lock of all claims, in three or four round trips to the store.
The cascade made those writes conflict, and paused the commits of closes too.

**Fix.** Concurrent calls of `claim_members` share one write.

**Rejected.** Ending the response before the close is durable would leave the earlier part's jobs out of its provenance.

**Test.** `test_concurrent_closes_share_the_writes_of_their_claims` in `tests/gateway/test_closes.py`.
