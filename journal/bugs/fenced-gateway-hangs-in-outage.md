# A fenced gateway that lost the store again never timed its requests out

**Found by** a model-run test of suspected hangs: two requests were still open after 82 s.

**Cause.** Only appends were timed. After a fence, the gateway was retrying the reads that claim its log.

**Fix.** The claim has the same failure timer as an append. It has no cost.

**Test.** `test_outage_that_follows_the_discovery_of_a_fence_counts_as_a_write_failure` in `tests/accounting/test_fenced_gateway.py`. The
script on real processes passes: both requests end 20 s into the second outage.
