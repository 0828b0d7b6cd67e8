# The router fills a witnessed chain while a direct one is idle

**Open, and not attempted.**

**Found by** a model-run test of recovery. After members lost power, 16 clients fell from about 6 to 2 requests/s for minutes, with 35 ms for each relayed edge.

**Cause.** The router fills its first chain before the next, whether or not that chain's edges pass through the gateway.

**Left to try.** Order chains by their relayed edges. A witnessed member must still get its 200 jobs, so it cannot be left out.

**Test.** The expected failure `test_relayed_chain_is_not_filled_while_a_direct_one_is_idle` in `tests/gateway/test_router.py`.
