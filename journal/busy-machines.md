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
Those rows had three chains per scheduler. The later ones have one, with a standby per block, as placement now arranges small models.

## What failed on real machines

| Version | Result | Change |
|---|---|---|
| A verdict lasted 10 s, and compared a member only with the fastest quarter | On an overloaded eighth, verdicts came and went by chance. Each added a route with frames of its own: 186 per request instead of 76. And 36 streams/s moved to members that were as slow. The simulation had neither a cost per frame nor shared cores. | A verdict needs a measured, faster replacement, and lasts 60 s. A model changes once in 5 s, and keeps a standby for 20 s. Streams move only to a route that is not slow. The eighth then had 38 frames per request, also with longer prompt slices. |
| Streams were admitted up to 95% of the interval, by the last second's delay | With other tenants and too few cores, 64% were late in the simulation: every lull admitted streams that stayed for a minute. | 85% again, and by the larger of the delays over 1 and 4 s. |
| A front end weighed schedulers against the fastest, and an unused chain reported 0 | Such a chain had about 50 times the weight at every front end. From reading, after 6,000 members had collapsed. | Weights are relative to the median, and at most 1.65 times that. |
| A request tried every scheduler, and waited while any was moving | That run opened 10 and then 25 streams per request. One refusal also held each of 500 accounts to an equal share, which was one stream. | Four tries, a budget for refused retries, refusals in the weights, and shares of at least a third. |

## The limit of a remote scheduler

A delay that refusals would shorten looks the same as one that other tenants cause, so the limit's target trades one against the other. One simulation of four or eight seeds each:

| The limit falls above | Overload of 3 times: on time / late, % of offered | Every machine loses 25%, light load: refused |
|---|---|---|
| Never; only each route's prediction | 0 / 25 | 3% |
| A step of 100% of the interval, or slow prompts, as before | 1 / 21 | Not run |
| 85% | 17 / 9 | 2% |
| **82%** | 22 / 1 | 5% |
| 72%, and a delay of 0.1 s | Not run | 42% |
| A delay of 0.1 s | 23 / 0.4 | 70% |

## Saturated gateways

`short:2000:10` in a new co-op had been slower than in the release. The guesses were one scheduler with the leading model, the audit window, and the cost model.
With models spread over the gateways, all eight were saturated instead, at 4.4 to 6 ms per request, and no function had over 5% of the profile. The release was not profiled beside it.
Refusals made it worse: only schedulers refused, and a remote refusal costs two gateways. A front end now refuses by its own CPU lag, before it reads the body.

750 members and 8 gateways on 32 vCPUs, with 500 accounts. The commits were not run alternately, and other changes lie between them.

| On time/s | 2,000 offered | Overloaded | Late, % of those admitted in the overload | Refusal p50 there |
|---|---|---|---|---|
| `f206973`: no front end's limit; three runs | 251, 536, 994 | 217, 156, 436 of 3,500 | 68 to 84 | 1.2 to 1.9 s |
| `6ee0455`: at a lag of 40 ms | 644 | 901 of 6,000 | 21 | 108 ms |
| `c9ac755`, `d3d0b83`: at 25 ms, with bounded tries | 1,449, and 1,653 in a second phase | 1,886 of 4,000 | 0.7 | 58 ms |

With 14 gateways, `6ee0455` served 1,757 of 2,000 and 2,279 of 2,500.

## Results

On that machine, one run each with `--steady`, at 27 or 30 `full` requests/s of a peak of about 45. The fault begins halfway through 24 to 40 s, so it covers only 12 to 20 s.

| Phase | On time |
|---|---|
| `slow-gateway`: one gateway runs a third of the time | 100% |
| `slow`, `pause`: a tenth of the members | 99.9%, 99.9% |
| `surge`, with 12 gateways | 100% of the others, and all but one of its own |
| `full:140:25`, an overload | 175 of 176 admitted; but about a sixth of the warm-up's were late, and refusals took 324 ms at the median |

In the simulation, on eight seeds that were not used for tuning, with 12% stolen: `kill`, `pause` and `slow` 100%, `stall` 99.0%, and `tenants` 92.9%. An earlier version had 90% on eight other seeds.
So `tenants` misses 99%. It also slows the one scheduler's own machine, which no request can leave there.

## A first chain of standbys for a new leader

On the eighth, most remaining misses are those of a new leader, whose prompts queue at members that wait for a core. A first version sent a request to the blocks' standbys when the holders
are at 85% of a deadline, and multiplied each member's predicted prompt time by its reported wait for a core. With `surge --duration-s 40 --stolen-share 0.1 --token-s 0.00002 --rate 1.5 --max-prompt-stretch 5 --kernel-s 0.26`:

| | On time | Late |
|---|---|---|
| Neither | 89.7% | 0.5% |
| Standbys | 86.5% | 4.6% |
| Reported waits | 86.8% | 0.7% |
| Both | 92.4% | 0.2% |

The gain is near the noise, and the simulation refuses where the VMs were late. [A change of leader](leader-change.md) has the version that was kept.
