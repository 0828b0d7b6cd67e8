# Headroom for a model that surges

## Problem

At [full size](partitions-at-scale.md), misses gathered in the 10 to 20 s after a model became the leader. At 2,000 requests/s, the leader gets 467/s at once, and has about
12,000 streams after 30 s. An even share of 6,000 members is 25 chains. With four chains per partition, that is six schedulers at 78 requests/s each, where one saturates
between 15 and 30. At 200 streams per chain, the leader needs 23 chains after 10 s and 60 at its peak.

Following that demand was itself costly. Members moved one at a time, from anywhere, and the partitions were then evened out and split. A member that changes its scheduler gets
no job while its former one has an open check of it, and each of its old streams may cause one.

## Design

| Choice | Alternative | Reason |
|---|---|---|
| A small model is on a quarter of the gateways, with one chain on each if need be | Splitting when demand rises | The first seconds of a surge precede any report. The rule uses no demand, so the start of a load moves nothing. |
| A whole chain changes its model within one gateway | Single members from anywhere | No claim delays it, and the model gains a gateway. |
| Incomplete partitions stay as a reserve | Dissolving them | One absence would change the scheduler of five members, and its end that of six. |
| Every spread model is planned for the mean load | A fixed minimum of chains | It scales with the load, and a model with half of all traffic can still take a third of the members. |
| Placement changes the chains | Schedulers use standbys as extra chains when their own are full | Not built. It would react at once, but each member would run the frames of two models. |

## Measurements

`python -m benchmarks.placement` runs the real planner on simulated members: 40 models, `full`, 1% leaving per minute, 300 s, one seed. Demand arrives 2 s late, an admission takes 4 s,
and a chain takes 200 streams. The simulation charges nothing for a change of scheduler or a saturated one, which favours the old design.

| | 6,000 members, 200 gateways, 2,000/s: before | After | 750, 25, 250/s: before | After |
|---|---|---|---|---|
| Changes of scheduler/s | 50.8 | **3.4** | 6.4 | **0.2** |
| Block loads/s | 76.6 | 39.2 | 9.3 | 3.1 |
| Requests at a request's scheduler in that second, p99 | 138 | **50** | 77 | 44 |
| Streams there, p99 | 771 | 623 | 920 | 633 |
| Streams on its chain, p50 / p90 | 81 / 133 | 92 / 135 | 103 / 174 | 110 / 175 |
| Refused by full chains | 0.70% | **0.98%** | 0.74% | 0.74% |
| Partitions | 495 | 1,064 | 52 | 131 |

In a trace, the refusals came 4 to 8 s after a change of leader, before its first new chains were admitted. A new co-op now needs 12,000 admissions instead of 6,500, because
every member gets a standby block; 81% of the holders then have a standby.

The reserve and the threshold were compared on 1,500 members at 500/s for 840 s:

| Reserve, as a share of the mean load | Pressure ratio for a move | Moves/s | Refused |
|---|---|---|---|
| 0 | 1.5 | 5.0 | 1.25% |
| 0.5 | 1.5 | 4.8 | 1.08% |
| 0.5 | 2 (a) | 3.5 | 1.01% |
| **1** | **1.5** | 3.9 | 0.61% |
| 1 | 1.3 (a) | 4.8 | 0.58% |

(a) With 10% of the members loading at once instead of 4%, which by itself changed nothing.

## What went wrong

- **A larger reserve refused more:** 1.8% at 1.5 times the mean and 2.8% at twice, against about 1% (3,000 members). I had expected the new leader's first chains to decide. Probably the former
  leaders, whose streams outlast their arrivals, then lacked chains. With the old ratio of 2, the eighth refused 6%.
- **The leader of placement changed 22 times** in the first run at full size. Its heartbeat was a step of the round, and on a saturated coordinator a round took over 6 s. Each new leader
  also skips standbys in its first round, and a batch of 50 rows failed if an admission had touched any of them. The count of admitted members swung between 4,900 and 6,000 for minutes, which looked like
  oscillation, but the total matches one standby per member. The heartbeat now has its own task, and a planned row keeps the admissions that overtook it.
- **The first published model got every waiting member.** In a simulation, evening that out took 4,800 more moves and 80 s. Many new members now wait for a pause in publishing.
- **Refusals multiplied demand.** In that run's overload, schedulers counted 15,000 refusals/s for 2,000 requests/s, since each request tried many. Their share of the demand is now bounded.

## A gateway with part of a core

Placement called a gateway busy at 60% of a core, which one with a third of a core never reaches. Its heartbeat now carries the median lateness of a timer, which rises whatever takes the core.
The wait for a core in `/proc` would miss a paused process and a VM's stolen time.

`python -m benchmarks.slow_gateway` has 15 members, 3 models and 3 gateways on three cores, and sends 40 non-streamed requests/s of 24 + 8 tokens to the two healthy gateways. That load is too small for a third
of a core to matter, so the slow gateway shares its core with 9 or 19 busy processes. Each column is one run of 30 s.

| | 9, lag ignored | 9 | 19, lag ignored | 19 |
|---|---|---|---|---|
| Its partition had left after | never | 10 s | never | 5 s |
| Failed, of 1,200 | 0 | 0 | 300 | 11 |
| p90 of the worst 5 s | 3.9 s | **6.3 s** | 12.9 s | 7.9 s |
| p90 of the last 5 s | 3.4 s | 0.22 s | 0.16 s, with 29% failed | 0.21 s |

The move first makes things worse for about 10 s, because its members wait for the slow gateway's [claims](member-loss.md#a-slow-gateways-handover).

My first rule was suspended only while most gateways lagged. At full size, with all of them saturated, it gave 321 verdicts and moved partitions into the overload. It now applies to a tenth of the gateways at most,
and not within 10 s after more were late.
