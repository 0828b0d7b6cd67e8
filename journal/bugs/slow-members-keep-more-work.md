# Slow members keep more work than at 066d9f5

**Found by** a review of the tests whose limits the cost model raised.

| In the tests' simulations | 066d9f5 | 0375b83 |
|---|---|---|
| Mean step time of the members selected for a large block, where a uniform choice gives 0.25 s | 0.116 s | 0.130 s |
| Tokens before a stream leaves a busy first member | Under 8 | 10 |

**Cause.** Not established. The candidates for a block are now the holders of consecutive chains, and one detector replaced the separate monitor of slow members.

**Not fixed.** Neither was measured on real processes. The earlier test's cases of a member that withholds its answers, and of a queued prompt, have no counterpart.

**Tests.** `test_routes_nearly_halve_the_mean_step_time` and `test_stream_leaves_a_busy_first_member_within_8_tokens` are the expected failures, with the earlier limits.
