# Partitions with one scheduler

## Problem

All gateways of a cell shared its members, so each guessed the others' load, and operators had to plan cells. When a cell's gateways were lost, its
models stayed down until an operator removed them.

## Design

Placement has three levels. Members get blocks as before, but from one slot per block for the whole co-op. Each model's holders are then divided into
partitions, and the partitions among gateways. Only the first level causes downloads, and a takeover writes one row per partition.

| Choice | Alternative | Reason |
|---|---|---|
| Blocks first, then partitions | One slot per partition and block, like a cell's | Every move scans the slots: 240 instead of about 1,800 at 6,000 members. A split needs no download. |
| Only serving holders count | All assigned holders | A download of hours would leave both halves of a split thin. It costs 4,800 changes of partition when 6,000 members join at once. |
| Heartbeats to the coordinators, counted in ticks | A lease per gateway in the store | A store outage or a paused coordinator then moves nothing, and a closed connection is seen at once. |
| Takeovers have their own loop | A step of the planner's round | A round may wait 2 s for a paused coordinator, and 2 s for its turn. |
| Both coordinators push the epoch | Sending it with the trust lease | A renewal takes up to 7 s when the member's first coordinator is lost with the gateway. |
| Running jobs finish at the former scheduler | Emptying a partition before it moves | A model with one partition would stop for its longest stream. The price was [no failover for those streams](bugs/stream-needs-its-scheduler.md), until they could [continue](closes.md) elsewhere. |
| A returning gateway gets its own partitions | The best fit by load | Their members are one another's standbys, which would otherwise download other blocks. |

The alternatives were not built.

## Takeovers

`python benchmarks/takeover.py`: 60 members, 5 `tiny` models, 4 gateways, etcd, and 40 non-streamed requests/s of 3 + 4 tokens at a surviving gateway. The figures are the
slowest request of one run each, on 6 and 4 cores of a shared machine. None of 6,000 requests failed in either run, and none took over 0.2 s while the gateway returned.

| The gateway is | `5842192` | Its log adopted after 1.5 s instead of 4 s, once placement finds it silent |
|---|---|---|
| Stopped | 0.4 s | 0.3 s |
| Killed | 4.7 s | 1.9 s |
| Paused | 5.4 s | 5.1 s |
| Killed with the placement leader | 5.9 s | 6.7 s |
| Paused with the placement leader | 6.3 s | 6.5 s |

A killed gateway's partitions move within a second, but their members wait for its open checks. The leader's timeout fell from 8 s to 6 s for the last two rows.

## Planning

The real planner on simulated members, with 40 models and a round every 2 s. Demand changes from none to Zipf, and every gateway counts as busy.
Times are CPU time on a shared machine. Nothing here ran on real processes above 60 members.

| Members, gateways | Partitions | Median round | Slowest round | Largest gateway's demand over the mean, after 20 and 60 s |
|---|---|---|---|---|
| 750, 16 | 50 | 8 ms | 35 ms | 1.31, 1.31 |
| 6,000, 70 | 291 | 139 ms | 202 ms | 1.40, 1.22 |
| 6,000, 70, with screeners | 302 | 162 ms | 273 ms | 1.37, 1.28 |
| 20,000, 200 | 952 | 699 ms | 1,068 ms | 1.25, 1.25 |

A tick of the takeover loop takes 0.1 to 1.5 ms. A round still visits every member, so at 20,000 it takes a quarter of the leader's event loop, and needs its own process.

## What went wrong

- **A new co-op ignored demand for a minute,** since every member had just got its block. The largest gateway had 1.87 and 1.96 times the mean after 20 s, at 750 and
  6,000 members. A first block now binds a member only for its download time.
- **New partitions went to the wrong gateways.** I estimated loads before the splits, when one partition carried its model's whole demand. Some gateways got a third of the mean.
- **Gateways that all redialled lost their partitions.** Closed connections were ignored while most were closed, so the last to return looked dead. A simulation found it.
- **Requests failed at the moment of a move,** in two ways. A member told its former scheduler before that one's mirror did; it now says that it has moved. And the new
  scheduler's members became usable between a refusal and its report, which then counted as final.
- **An overload retried for 10 s.** A gateway with only standbys of a model called its refusal temporary, because it had no partition of it.
- **A revoked front end's streams were charged but not relayed.** The scheduler took it for a client. It is now refused.
- **Full models looked merely busy.** Requests that were refused before their prompt was encoded were no demand. They now count, and a surge is reported within 2 s. The gain was not measured.
