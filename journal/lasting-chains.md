# Chains with lasting links

## Problem

Up to 16 gateways shared each member, so a route was a fraction of each block's ring that all of them derived from the time of day, and each divided a holder's limits by their number.
Passing over one holder made a new pair of neighbours. On separate machines, a third of the attempts therefore had a relayed edge ([slow machines](slow-machines.md#left)), and 34,000 requests took 7,100 routes.
A member now has one scheduler, which needs no agreement with others.

## Options

| Choice | Rejected | Reason |
|---|---|---|
| As many chains as the best-held block has holders; a chain without its own holder shares the next one's | As many as the least-held block has | The other holders would earn nothing, and a failure would renumber chains. With sharing, any holder of every block makes a chain. |
| A holder keeps its entry while it is unhealthy | Preferring the neighbours to which it reports a link | Two colluders can link by themselves, and would then choose each other. |
| Two chains exchange their tails at an edge that cannot be linked | Outbound-only members at alternating ends of each block | The order would shift with every arrival. An exchange changes no other edge. With half of the members outbound-only, under 10% of the edges are relayed in `tests/gateway/test_router.py`, as before. |
| Only a chain's own links are kept open | Links between all holders of adjacent blocks | Those are four times as many connections, to save a failover at most 0.4 s. |
| Large blocks still draw each member by its speed | Chains sorted by speed | A member could choose its neighbours by its step time. Unsorted chains would lose the 1.7 times of [routes by speed](routes-by-speed.md). |
| A turn lasts 50 times the requests' mean age, and all chains have one in 480 s | 2 s, or 300 s if paced | With three chains, 300 s left one without jobs for ten minutes. A turn must outlast the streams, or two chains are awake at once. |

These choices were reasoned, and tested in simulation. Their gain was not measured apart from that of partitions.
