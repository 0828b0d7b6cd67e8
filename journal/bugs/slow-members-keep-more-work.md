# Slow members keep more work than at 066d9f5

**Found by** a review of the tests whose limits the cost model raised.

| In the tests' simulations | 066d9f5 | 0375b83 |
|---|---|---|
| Mean step time of the members selected for a large block, where a uniform choice gives 0.25 s | 0.116 s | 0.130 s |
| Tokens before a stream leaves a busy first member | Under 8 | 10 |

**Causes.** Chains are arranged at random, so four consecutive ones more often have only slow holders of a block. And the detector pinged a slow route's members
only as often as it pings a late step's, which is less often the slower the route is: five answers took over 4 s.

**Fix.** A block has five candidates, which need at most 18 of a member's 24 links. A slow route's members are pinged every 0.2 s. [Slow machines](../busy-machines.md) has the new rule and its figures.

**Tests.** `test_routes_prefer_fast_members_and_every_member_gets_work` and the case `busy first member` in `tests/gateway/test_watchdog.py` have their earlier limits again.
