# Routes that outlive their chains

## Problem

At full size and a constant 2,000 requests/s, members ran 65,000 frames/s at first, and 138,000 after 330 s. The decode rows were constant. Gateways went from 79 to 95 cores, and a frame's wait for a core from 2.5 to 3.2 ms.

A dump of every route on an eighth showed why. Frames did merge, but 148 routes became 490, for about 175 partitions. Three quarters of the frames were on routes with a member that no longer held that block in a chain, most with 1 to 7 streams.
Placement's moves, churn and verdicts of slowness each leave such a route, and the longest of its hundred streams runs for about three minutes.

## Options

| Option | Verdict |
|---|---|
| A detour keeps its standby | Chosen. After 20 s it had been composed again from the least loaded standby, which was never the one in use. |
| The last streams are computed again on a route in use | Chosen. A stream costs about 0.15 s of CPU time to move, and 350 steps on 6 blocks cost about 1 s, so the last five or so leave. |
| Fewer moves of chains | Not kept. In `benchmarks.placement`, 22 to 41% fewer moves raised the p90 of streams per chain from 154 to between 176 and 205. |
| Pace thin routes at their deadlines | Not built. A stream needs one frame per token at any pace. |

A move is a failover, so its recomputation is unpaid and its two attempts are drawn for checks. It could fail a stream whose model is full at all other schedulers for 30 s.
That is why only a scheduler that is not overloaded moves a stream, and only one that is 10 s ahead.

## Results

The eighth ran 215 requests/s for 150 s, with 40 ms round trips and churn, once for each column. Other changes lie between them, and other tenants took 10% of the members' machines in the first and 6% in the second.
So the counts of routes and frames are better evidence than the times.

| | Before | After |
|---|---|---|
| Routes after 140 s | 497 | 268 |
| Members' frames/s then; at the start | 13,600; 7,800 | 9,000; 8,200 |
| Streams moved, per s | 0 | 7.4 |
| On time; failed | 98.33%; 0 | 99.59%; 0 |
| Time per token, p50 | 0.246 s | 0.223 s |
| CPU ms per request: members / gateways | 274 / 52 | 278 / 41 |

The members' CPU time did not fall, so the gain is the gateways' and the streams'.

On 150 members and 12 gateways with lowered thresholds, 66 streams moved within their schedulers. No request failed, and all 389 checked answers were right.

## With standbys and resumption

Two standbys per block allow many more routes, and each slow machine replaces one member in each of 50 chains. In [an overloaded quarter](late-requests.md#two-quarters), 405 routes became 1,280 within three minutes.
Those with fewer than 8 streams had up to 40% of the frames. Four in ten routes differed from a larger one in a single member.

The rule above ended too few, for three reasons. It charged a move for every block, although a resumed stream is computed again at one. It charged a hop 0.5 ms, where the runs' differences suggest about 1.5 ms on separate machines.
And it needed 10 s of lead from every stream, which no stream of a slow route has. Now a stream moves to the most similar route in use, at that route's real cost, once it is 2 s ahead.

| Zen 3, with faults | Routes at the start | After a slow gateway machine | After a slow member machine | Streams moved, per request |
|---|---|---|---|---|
| An eighth at 188 requests/s, `6dda10a9` | 165 | 181 | 232, and 204 after 40 s | 0.15 |
| A quarter at 350 requests/s, `43a90083` | 333 | | 487, and 456 after 40 s; a gateway machine was lost too | about 0.2 |

The overloaded quarter ran on other machines, so this is no measure of the change's own gain. The price is a pause of up to a second or so in a fifth of the streams, and the checks of their second attempts.
