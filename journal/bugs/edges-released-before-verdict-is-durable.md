# A route's edges were released before its verdict was durable

**Found by** a model-run test of peers' faults. A gateway was killed just after its checks had passed. Its adopter found the checks open and no copy of
their edges, so three of four honest members settled nothing while that gateway was down.

**Cause.** The edges were released at the verdict, but the resolution is written up to 0.2 s later, or much later if the store is unreachable.

**Fix.** The release waits until the route's resolutions are in the store. A fence cancels it, because the adopter then needs the edges. A stopping gateway waits for it.

**Cost.** Members keep a drawn route's edges up to 0.4 s longer, and through a store outage.

**Tests.** `test_edges_stay_until_the_verdict_is_durable` and the one after it in `tests/gateway/test_adopted_checks.py`. The script on real processes passes.
