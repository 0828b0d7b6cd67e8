# The expiry of evidence destroyed retained prefixes

**Found by** a model-run test of the audits. A conversation's next turn after 16.5 minutes cost 1,616 credit instead of 176, although its members still held the KV cache.

**Cause.** `ExpireJobs` went straight to the spool. A prefix needs its edges, and only `ReleaseJobs` waited for the prefix's eviction.

**Fix.** Expiry releases tickets through `Prefixes.release_ticket` too.

**Cost.** Edges stay as long as their prefix, at most 30 minutes after its job.

**Tests.** `test_edges_of_a_retained_prefix_expire_only_with_it` in `tests/member/test_prefix_retention.py`. The script on real processes passes.
