# One cost model for admission, pacing and failover

## Problem

Admission, routing, pacing, two detectors of slow members and a queue of recomputations compensated for one another, and five size thresholds chose among them. So the `tiny` benchmark ran another scheduler
than a large model. Pacing followed a gateway's number of active models, which partitions made small, and a first member's timer of 0.12 s merged nothing on a chain whose round took 0.21 s.

## Design

[Scheduling](../docs/scheduling.md) states the rules.

| Choice | Rejected | Reason |
|---|---|---|
| The members' CPU time corrects the model's terms; the scheduler's clock measures each route's waits | One regression of end-to-end times | A wait of 15 ms per hop would make a light frame's rows look 18 times as costly. |
| A prompt reserves a share of its members' time | A list of deadlines and remaining costs | Members run prompts by deadline, so a sum under 1 suffices. |
| The interval is the sum of the routes' frame times | The number of active models; a controller on waits for a core | It needs no signal that pacing itself removes, and a single route never waits. |
| The earlier feedback limit, in cores | Predictions alone | Light routes cannot see that they delay heavy ones, or the event loop. |
| Link time is a part of each route's measured delay and stretch | A term per byte | The reported link time mixes queueing with transmission. So a burst of long prompts on idle, slow links is underestimated. |

Two thresholds remain, but on measured time: whether computation outweighs a hop, and whether a chat prompt fits the deadline. There are about 110 numeric constants in these modules, against 145 with the member's batcher, so it is not much simpler.

## What failed

| Version | Result | Change |
|---|---|---|
| A member was slow if 3 of 5 pings were 33 ms above its route's; such routes were left out of the pressure and the pacing | Under page faults on 5 cores, 107 streams moved without a fault. All routes then counted as faulty, pacing ended, and 1% were on time. | A verdict needs 4 of 5 pings above seven times the route's delay. No stream moves while the limit refuses. |
| The cost model followed each report by a fifth, and included the spool's wall time | The limit rose ninefold in the same run, presumably with the costs. | It averages over up to 100 reports, of CPU time only. |
| An unused chain was assumed to have no delay, and always took four streams | An overload used every chain of every model. | It inherits the shared delay, and the exception is per model. |
| A small frame always waited for a larger one | From reading, after a run with 18% of edges relayed: such a stream falls behind every time, so its rate halves and its slack goes. | It waits once in 50 tokens. |
| The interval was the network's time plus 0.12 s | Tokens took 0.31 s of an allowed 0.34 s, so three quarters of the failovers were late. | At most 1.5 times the network's time. |

In the simulation of `tests/gateway/scheduler_simulation.py`, with a tenth of the prompts at 8,000 tokens and twice the capacity offered to 2 cores:

| Rule | Late, of about 900 | Of the long prompts |
|---|---|---|
| The larger of the route's and the scheduler's stretch | 22 | 9 of 13 |
| Also, streams are paced at 0.19 s while prompts wait | 22 | 9 of 12 |
| Or a long prompt must fit half of the limit | 19 | 8 of 12 |
| Twice the shared stretch is added (kept) | 4 | 2 of 3 |
| Three times | 4 | 2 of 3; but 7% were refused at half of the capacity |

So long prompts are not made punctual on saturated cores; they are refused. Starting the limit's fall from the mean admitted level instead of its peak changed nothing.

## Results

No change was timed by itself. All runs use `full` on `tiny` models, with 750 members and 40 models.

**Separate machines:** 13 VMs of members, 21 gateways, 40 ms round trips, 170 requests/s for 90 s, one run each. Other tenants took up to half of a machine.

| | Earlier rules, `d4b72ac` | This, before the last row of the failures |
|---|---|---|
| On time | 64% | 60% |
| Members' CPU ms per request | 523 | 380 |
| Members' frames per request | 442 | 121 |

Placement moved members constantly in both. With that fixed, this version had 76% on time, 327 ms and 77 frames; the earlier rules were not run again.

**One machine of 32 vCPUs,** with 12 gateways and etcd, at `--steady full:100:25` after a warm-up of 25 s, which is about three times its capacity. Three alternating runs of the same two versions:

| | Earlier rules | This |
|---|---|---|
| On time/s | 29, 30, 40 | **26, 27, 28** |
| Late or failed, % of admitted | 13, 7, 5 | **23, 18, 13** |
| Refusal p50, ms | 216, 234, 182 | **416, 371, 376** |
| Warm-up streams that missed, of 2,750 | 2,011, 1,882, 1,631 | 1,717, 1,459, 963 |
| Decode rows, millions | 2.0, 2.0, 2.4 | 2.3, 2.4, 2.6 |
| Failovers | 188, 154, 132 | 80, 87, 99 |

It is **worse** there, and both miss 99%. It admitted more of the warm-up, which left less for the measured requests, and kept the cores busier. The likely cause of the lateness is that
members then starve the gateways, whose delay precedes admission. The pressure of routes on the scheduler's machine now counts 1.25 times, which was not measured at that size.
It was adopted for the separate machines, which are the product's case.

**Five cores of a busy machine,** with 126 members, 7 models and 3 gateways, at `ce2fce5` against the commit before the cost model. `short` is one pair of runs and `full` two, so only large differences count.

| | Earlier rules | This |
|---|---|---|
| `short:400:12`: on time; first token's p99 | 93.8%; 792 ms | 100%; 292 ms |
| `short:1200:10`: on time/s; late; refusal p50 | 392; 1,282; 545 ms | 713; 30; 295 ms |
| `short:280:12:pause`: on time; first token's p99 | 100%; 802 ms | 100%; 1,143 ms |
| `--steady full:16:30`: on time; members' CPU ms | 100, 100%; 164, 174 | 100, 100%; 168, 190 |
| Its warm-up's misses in a new co-op, of about 430; not explained | 10, 0 | 49, 10 |

With SmolLM2-135M on four members that share those cores, 1, 16 and 32 streams gave 74, 581 and 725 tokens/s before, and 78 to 94, 454 to 604 and 664 to 703 in two runs now. A cold burst of eight prompts lost five before, and none now.
That test also found that an idle scheduler refused every long prompt after slow ones, since it applied their stretch to the next. The shared stretch now counts only above 16 running requests.

Not measured: a model above 135M parameters, home links, members that are slowed instead of paused, and any run of ten minutes.
