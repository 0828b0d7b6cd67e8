# Faults on separate machines

## Questions (written before the runs)

[The last run at full size](tail-at-scale.md#faults-at-full-size) kept 72% of its requests on time through faults, and its causes were fixed without another run. One machine cannot show
a silent loss of many processes under a load that matters, because it has too few cores for more than a handful of gateways.

1. What happens when a third of the trusted machines is lost at once? It has never been tried. A quarter of the co-op is the smallest that has several gateway machines in each of three sites.
2. Why do the writes of claims grow during a long run, and what do the gateways spend their time on when a model has many schedulers? The same cluster answers that.
3. After the fixes, does the full size keep 99% on time through the faults, and do the promises hold in its history?

The set-up is that of [the last runs](tail-at-scale.md#set-up): `full` requests, 40 `tiny` models, 500 accounts, 40 ms round trips, 1% cheaters and 1% churn a minute. Every column is one run,
and each got a new cluster. A machine is lost silently, by dropping its packets.

## Where the time goes at full size

6,032 members ran on 928 cores, 147 gateways on 168, 72 replicas on 72, six coordinators on 12 and the store on 18. The second cluster had Zen 3, so I chose a rate that loads its members' machines like the first's.

| Resuming clients, 600 s, with faults | `ffb17c7d`, Zen 5, 2,000/s | `179b9c81`, Zen 3, 1,500/s | Limit or target |
|---|---|---|---|
| **On time** | **93.21%** | **94.92%** | 99%; 4,900 and 3,400/s (a) |
| Refused / late / failed | 2.72 / 4.03 / 0.04% | 1.30 / 3.75 / 0.03% | |
| First token, p50 / p99 | 0.39 / 1.89 s | 0.42 / 1.77 s | p99 1.5 s |
| Time per token, p50 / p99 | 0.26 / 0.37 s | 0.25 / 0.39 s | 0.14 s; target 0.21 s |
| A first token's mean ms: dispatch / route / chain | 21 / 3 / 352 | 19 / 2 / 377 | 140 in the network |
| CPU ms per request: members / gateways / replicas / store | 255 / 48 / 12 / 3 | 340 / 57 / 23 / 4 | |
| All roles; whole machines | 319; 379 | 425; 500 | |
| Members' kernels: prompts / decode | 75 / 113 | 151 / 119 | |
| Member machines: programs / system / disk / other tenants / idle, % | 49 / 14 / 0 / 5 / 32 | 51 / 12 / 0 / 3 / 34 | |
| Member machines not idle: p50 / p90 / last | 67 / 78 / 84% | 65 / 72 / 79% | |
| Gateway machines not idle: p50 / p90 / last | 76 / 79 / 81% | 71 / 73 / 86% | |
| A frame's ms at a hop: link / queued / no core / computing / spool | 24 / 1.5 / 2.9 / 3.3 / 0.7 | 24 / 1.5 / 2.7 / 5.2 / 0.7 | 20 on the link |
| Members' frames a second: at the start / after 330 s | 66,000 / 138,000 | 63,000 / 76,000 | |
| Sent by the store | 23 MB/s | 24 MB/s | 30 |
| Oldest check | 48 s, on the slow machine | 59 s, before any fault; later 30 s | 30 s |
| Memory's growth: gateways / members / replicas / store | 7 / −8 / 37 / 7% | 10 / 1 / 17 / 9% | 5% |

(a) 928 member cores at the kernels' time in that run.

### Why the last were last

A stream counts at its arrival and lasts about 50 s, so a fault also shows in the arrivals before it. The rows add all misses among those arrivals, whatever their cause.

| Arrivals | Fault | `ffb17c7d` | `179b9c81` |
|---|---|---|---|
| 0 to 120 s | The store's leader is killed at 60 s. | 1,300 (0.6%) | 2,800 (1.6%) |
| 120 to 200 s | A gateway machine is cut off at about 160 s. | 6,500 (4.0%) | 4,600 (3.7%) |
| 200 to 330 s | A replica machine is cut off at about 260 s. | 10,700 (4.2%) | 6,100 (3.2%) |
| 330 to 430 s | Five machines are slow from 350 to 410 s. | 18,200 (8.9%) | 4,800 (3.1%) |
| 430 to 530 s | A tenth of the members is killed at 480 s, as the leader changes. | 37,500 (18.7%) | 26,200 (17.4%) |
| 530 to 600 s | None. | 7,300 (5.1%) | 1,300 (1.3%) |

- **The members' loss alone exceeds the 1% that may miss.** 37,000 to 48,000 streams fail over, and each is computed again in full. A spread model has one chain per gateway, so many probably find no local route; that was not counted.
  Recomputing only the lost block of a small model, and repairing chains faster, [are not built](member-loss.md).
- **The slow machine** fenced its gateways 14 times in the first run, and none in the second, after [their store client got a thread](bugs/slow-gateways-are-fenced.md).
- **The second run is 1 to 3% late between its faults,** with almost no refusals, and that is not explained. One gateway machine lost 48% of its time to other tenants, and one load machine missed 0.9 points more than the others.
  The 59 s check came in its first minute, [when the replicas were saturated](old-checks.md). 263 streams ended in the client's timeout, nearly all because [their steps waited](frame-spacing.md#a-delayed-event-loop) on that gateway machine.

### The histories

The first run had 1,287,411 requests. P1 to P4 and every balance held, and none of 252 million received tokens was unpaid. One resumed request [paid one position twice](bugs/two-continuations-pay-one-position.md).
In the second run every checker held, for 965,947 requests and 12,035 checked answers. Each convicted 59 of 60 cheaters, within 1,260 jobs, and no honest member; the last cheater had run under 800 jobs.

### A site is lost

The second cluster then got 900/s for 100 s, and lost a third of its trusted machines after 37 s. **87.2% were on time:** 5,493 were refused, 6,011 late and 13 failed. All 9,632 interrupted streams resumed.
Arrivals were at least 94% on time again 13 s after the loss. The 11,500 misses would be 2.1% of ten minutes. Moved members wait for their adopted checks, which P4 needs, and a third of all streams are computed again meanwhile.

## A quarter loses a site

1,512 members ran on 224 Zen 4 cores, with 42 gateways on 48 and 18 replicas. A third of the gateways, replicas, coordinators and store nodes was cut off about 40 s into 110 s of 280 requests/s.

| | `107da071` | `c1df6842` |
|---|---|---|
| On time, with resuming clients | 79.2% | 87.3% |
| Refused / late / failed | 2,768 / 3,141 / 507 | 2,112 / 1,790 / 3 |
| Until 99% were on time again | not within 65 s | 32 s |
| Oldest check | 34 s | 43 s |
| Before it, without the fault: 450/s for 150 s | 98.88%; 44 frames per request | 97.98%; 59 frames |

The second column has [leased adoptions](adoption-at-scale.md), [faster detection](site-loss.md) and claims that are renewed on request. Its store nodes also had machines of their own, so it is no clean comparison.
It showed that the first [chain of standbys](leader-change.md) opened for chains that were merely delayed, which made the run without faults worse.

## The co-op ages

In the first run at full size, the members' frames doubled at a constant load: 65,000 a second at the start, and 138,000 after 330 s. The quarter did the same, and a run of 60 s cannot show it.
So an eighth logged every route every 10 s, at 215 requests/s for 150 s on Zen 4.

| | Before | With lasting detours and ended remnants |
|---|---|---|
| Routes in use: at first / at the most / at the end | 148 / 497 / 466 | 156 / 316 / 258 |
| Frames in flight per route | 1.0 | 1.0 |
| Members' frames per request | 58 | 47 |
| On time | 98.33% | 99.59% |
| Time per token, p50 | 0.246 s | 0.223 s |
| CPU ms per request: members / gateways | 274 / 52 | 278 / 41 |
| Taken by other tenants, from members / gateways | 10 / 17% | 6 / 7% |

A route costs the same frames for one stream as for a hundred. Of 438 new routes, 229 began in a complete partition and still used a standby. Each detour took the least loaded standby, which was another one each time, and
then ran until its longest stream ended. A detour now keeps its standby, and the last few streams of a route without new jobs move. Those recomputations take what the members save, so the gain is the gateways'. The second cluster was quieter, and had the fix to
garbage collection too, so the table overstates this change's own gain.

## Wrong guesses

- **Former leaders kept too many chains in use.** All 1,000 chains together explain only 24,000 frames a second.
- **Frames of one route failed to merge.** The log showed one in flight per route.
- **Every second change of leader was costly because of the surge.** All gateways [collected garbage](leader-change.md) together, for a second, every 60.6 s, and the leader changes every 30 s.
- **A site's loss filled the audit windows.** The `limit` refusals were the schedulers' own limit, and many were counted by the gateways that were cut off.
- **A slow replica made the oldest check 48 s old.** The slowed gateways recorded their jobs late.
