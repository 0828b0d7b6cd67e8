# Routing around busy machines

## Problem

On separate VMs whose other tenants took 10 to 50% of their time, [an eighth of the co-op](partitions-at-scale.md#each-change-on-an-eighth) was 57 to 76% on time while its members were a third idle.
`python -m benchmarks.slow_machines tenants` reproduces that with the real scheduler on a virtual clock: 58% on time, 30% refused, 12% late, and 0.33 s per token of an allowed 0.34.

No single machine was slow enough for the detector, which wanted four of five answers 33 ms later than seven times the route's delay. But a chain adds up six delays, and a busy machine's are heavy-tailed.

## Options

Eight seeds of 40 s, at 2 requests/s per chain. Each row adds to the last kept one. The differences below two points are noise.

| Rule | On time | Refused | Late | Passes per request |
|---|---|---|---|---|
| Before | 58.4% | 29.7% | 11.9% | 23 |
| Not kept: frames of 30 ms instead of 70. Members merge them again. | 75.2% | 19.3% | 5.5% | 27 |
| The mean ping counts, against the fastest quarter, with a tolerance of 16 ms; replacements are pinged too | 92.7% | 4.9% | 2.4% | 39 |
| No minimum interval between moves | 93.4% | 2.5% | 4.1% | 41 |
| A tolerance of 8 ms | 98.9% | 1.1% | 0 | 48 |
| A chain's own delay counts as its fill, which saves a third of the moves | 97.2% | 2.6% | 0.2% | 48 |
| Streams are admitted up to 95% of the interval instead of 85%, and recompute at any pressure below 1 | 99.2% | 0.4% | 0.4% | 47 |

The last row's recomputations, and the delay in the fill, each made a mass failover on shared cores refuse 3 to 4% of the requests. So the first was dropped, and the second applies to remote chains only.
