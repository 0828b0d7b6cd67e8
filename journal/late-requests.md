# Why requests are late on separate machines

## Questions (written before the runs)

[The last run at full size](faults-at-scale.md) was 1 to 3% late between its faults, and its report could not say why. One machine has neither round trips nor machines of unequal speed.

1. Which deadline does a late request miss first, and what did its scheduler know at that moment? An eighth, with a log line for each late request, answers that.
2. Do the fixes for those causes, and for the loss of members, work with real links? The same size answers that.
3. Does the full size then keep 99% on time through the faults, and do the promises hold in its history?

The load generator now reports the cause and the time of each request's first missed deadline. For these runs, each scheduler also logged the events and the route of every late request.
All eighths had 756 members on 14 machines of 8 cores, 40 ms round trips and resuming clients, and each is one run on a new cluster.

## What the logs showed

At `de4456cf`, on Zen 3 at 188 requests/s, no request missed in the 110 s before the first fault. So the lateness at full size needs a slow machine, and among 137 there always are some:
in every 10 s of both runs at full size, up to seven lost 30 to 65% of their time to other tenants.

| Cause | Evidence | Change |
|---|---|---|
| A busy gateway added its timer's delay to each of a route's frames. | Whole routes took 0.5 s per token at one gateway machine, while their first tokens took 0.4 s. | The distance between frames counts from when each was due. |
| A stalled member's streams all left at once. | A member on a slowed machine was silent for 0.5 to 1.2 s. Over 100 streams with 0.5 s of slack left for one replacement, and were up to 4 s late. | A move's prediction includes the earlier moves. A stream that no move would save waits for the whole margin. |
| The token budget ignored the members' speed. | Chains whose members took 2 to 3 times as long had frames of the usual size, 0.2 to 0.3 s per frame, and streams with no slack after a minute. | The budget counts the reported waits for a core. |
| A lost member's streams were computed again in full, or at other schedulers. | 700 core-seconds of prompts met 40 idle cores. Half of the late streams had left, and were refused elsewhere for 5 to 20 s. | [Standbys](member-loss.md) and [resumption](resumed-failover.md). |

## The second and third change

Half of one cluster's 20 gateways had both, so both halves met the same slow machines. It ran on Zen 4 at 200 requests/s for 180 s, and two member machines were slowed to a third for 30 s each.

| | Without | With |
|---|---|---|
| A step's time beyond the network: p50 / p90 / p99, ms | 57 / 115 / 191 | 49 / 87 / 158 |
| Frames per stream in 5 s | 0.665 | 0.658 |
| Late: after a failover / first token / pace | 110 / 48 / 35 | 33 / 18 / 31 |

The halves had different models, so the counts are only an indication. The simulation could not separate the options from its noise. It ran `benchmarks.slow_machines` with
`--rate 4 --token-s 0.00005 --stolen-share 0.08 --max-prompt-stretch 2 --standby-count 2 --partition-count 3 --duration-s 50`, on 8 seeds whose results ranged from 35 to 100%.

| On time, % | Scenario | Without | With |
|---|---|---|---|
| The budget counts waits | `tenants` | 87.0 | 90.1 |
| The same, only while the route is slow | `tenants` | 87.0 | 88.8 |
| Streams of a slow route leave for another scheduler (`experiments/chain/leave_slow_route.patch`; not kept) | `tenants` | 87.0 | 87.0 |
| Earlier moves count, and unsaved streams wait | `stutter`; `pause` | 91.5; 99.5 | 91.0; 98.9 |

The last change costs a paced stream without slack 1.75 s more when its member is really gone. I kept it on the cluster's evidence, against the simulation's.

## A run that measured nothing

I gave the gateways 11 machines of 2 cores, so that losing one would resemble the full size. Those machines were 85% busy before any fault, other tenants took 16% of the members' time, and 54% were on time at 225 requests/s.
It did show that an overload on separate machines makes admitted requests late: 25% were late and 20% refused, and the members' frames rose from 9,000 to 13,800 a second as detours added routes.

## Two quarters

1,512 members ran on 224 cores, with about 46 gateways. Each run lost the store's leader, a gateway machine, a replica machine and a tenth of the members, and had a machine of each other role slowed to a third for 60 s.

| 280 s, resuming clients | `28ec54b7`, Zen 4, 480/s | `43a90083`, Zen 3, 350/s |
|---|---|---|
| On time | **60.7%**; 79% before any fault | **99.27%** |
| Refused / late / failed | 13.9 / 24.6 / 0.8% | 0.16 / 0.56 / 0% |
| First token p99; time per token p50 | 3.3 s; 0.29 s | 1.3 s; 0.23 s |
| Routes: at the start; at the most | 405; 1,283 | 333; about 490 |
| Oldest check | 62 s | 22 s |

The first was overloaded: other tenants took 11% of the members' time and 17% of the gateways'. It showed two feedbacks, and one was my own.

- **My larger budget for waits divided every route when all machines were busy.** 1.8 frames were in flight per route instead of 1.1, which made the machines busier. The comparison of halves above could not show that, because both halves shared the machines.
  Now only a route that is slow while the others are not is divided.
- **Routes tripled,** because each detour left [a remnant](remnant-routes.md#with-standbys-and-resumption).

I gave the second cluster back before its load machines' files had been fetched, so its history was not checked, and its figures are from the load generators' printed summaries.

On the eighth, the loss of a tenth of the members cost 1,330 misses at `de4456cf` and about 570 at `6dda10a9`, both on Zen 3 at 188 requests/s. On Zen 4 at 200 requests/s it cost 72.

## Where the time goes at full size, and on a quarter

The quarter at `43a90083` predicted success, so I ran the full size. It had 6,042 members on 912 cores, 168 gateways on 192, 72 replicas on 72, six coordinators on 9 and the store on 15.
Its start showed busy neighbours, so I offered 1,500 requests/s instead of 2,000. The later quarter had 1,512 members on 224 cores, 44 gateways on 55, 18 replicas on 18, and 15 cores for the rest.
The faults and their times were those of [the last runs](faults-at-scale.md#why-the-last-were-last). On the quarter, a lost gateway machine is an eleventh of them instead of a twenty-fourth.

| Resuming clients, 600 s, with faults | Full size, `70c2b686`, Zen 4, 1,500/s | Quarter, `82cc71de`, Zen 5, 500/s | Limit or target |
|---|---|---|---|
| **On time** | **88.96%** | **94.96%** | 99%; 4,100 and 1,150/s (a) |
| Refused / late / failed | 1.70 / 9.30 / 0.03% | 1.55 / 3.49 / 0.00% | |
| Late by: first token / pause / pace / end | 12,779 / 37,630 / 32,727 / 593 | 1,229 / 6,353 / 2,738 / 143 | |
| First token, p50 / p99 at the worst load machine | 0.54 / 4.4 s | 0.40 / 1.76 s | p99 1.5 s |
| Time per token, p50 / p99 | 0.26 / 0.41 s | 0.25 / 0.38 s | 0.14 s; target 0.21 s |
| CPU ms per request: members / gateways / replicas / store | 308 / 63 / 20 / 4 | 271 / 51 / 13 / 6 | |
| All roles; whole machines | 398; 464 | 343; 406 | |
| Members' kernels: prompts / decode | 119 / 101 | 82 / 112 | |
| Member machines: programs / system / disk / other tenants / idle, % | 44 / 13 / 1 / 11 / 31 | 54 / 15 / 0 / 5 / 26 | |
| Member machines not idle: p50 / p90 / last | 68 / 77 / 85% | 77 / 81 / 86% | |
| Gateway machines not idle: p50 / p90 / last; other tenants | 72 / 82 / 85%; 12% | 69 / 75 / 86%; 6% | |
| A frame's ms at a hop: link / queued / no core / computing / spool | 27 / 1.6 / 3.5 / 3.8 / 0.8 | 23 / 2.4 / 4.7 / 3.5 / 1.0 | 20 on the link |
| Streams that failed over or moved; clients that moved | 22%; 4.8% | 19%; 5.8% | |
| Sent by the store | 35 MB/s | 8 MB/s | 30 at full size |
| Oldest check | 41 s | 23 s | 30 s |
| Memory's growth: gateways / members / replicas / store | 8 / 6 / 16 / 8% | 9 / 3 / 16 / 9% | 5% |

(a) The members' cores at the kernels' time in that run.

| Arrivals | Fault | Misses at full size | On the quarter |
|---|---|---|---|
| 0 to 120 s | The store's leader | 14,100 | 130 |
| 120 to 230 s | A gateway machine | 14,400 | 2,700 |
| 230 to 330 s | A replica machine | 11,100 | 900 |
| 330 to 430 s | Five slow machines | 24,900 | 1,700 |
| 430 to 540 s | A tenth of the members | 32,100 | 9,300 |
| 540 to 600 s | None | 2,800 | 270 |

**The full size was worse than the 94.9% that Zen 3 had at that rate before these changes, and I cannot show that they helped there.** Its machines were much more disturbed: a member machine lost over 30% of its time in 12% of the samples, against 1.8%
in that run, and a gateway machine in 13% against 5%. Two load machines were disturbed too. Their generators were over 0.12 s late at p99, and they counted 86 and 80% on time, where the other four counted 91 to 92%.
Ten times as many clients moved between front ends, and placement kept moving partitions off lagging gateways, so up to 200 members at a time waited for claims. Whether those moves gain or lose under so much noise was not measured.
The launcher also crashed while it sampled the killed store node, so the store ran on two nodes from 60 s on. That is fixed.

**On the quarter, the members' loss costs 3% at 500 requests/s, as it did at full size before resumption.** Its machines were 74% busy beforehand, so even the cheaper failovers saturated them.
At 350 requests/s on Zen 3, the arrivals around that loss were all at least 97% on time. So what stands in the way is headroom: a co-op that is over about two thirds busy has none for a large fault.

The quarter's history had 321,223 requests, and every checker held: P1 to P5, every balance, and 19,436 answers. None of 64 million received tokens was unpaid, and no completed request paid for more than it received.
14 of 15 cheaters were convicted within 874 jobs; the last had run 561.

### The same quarter with headroom

That co-op then got 350 requests/s for 600 s, with another seed and the same faults. **99.69% were on time, and the rate was sustained:** 3 requests were refused, 650 late and none failed. The first token's p99 was 0.97 s,
a token took 0.218 s, the oldest check was 17 s old, and no role's memory grew by over 3%. The earlier load had already raised that memory. Member machines were 54% busy, and a request cost 337 CPU ms in all roles.

Then it got 300 requests/s for 90 s, and lost a site with 4 of its 11 gateway machines after 37 s. **Only 65% were on time:** 6,198 were refused, 3,149 late, and 7 failed with `hold_not_found`. Arrivals were on time again about 30 s after the loss.
[An earlier quarter](faults-at-scale.md#a-quarter-loses-a-site) had 87% at 280 requests/s, so this may be a regression. Two thirds of the refusals were 503. I kept no logs of this run, and did not find the cause.

These three runs had the change of `82cc71de` before it was rebased, and so lacked `236b74f5`, which lets front ends lag further before they refuse.

## The store did not recover from the load's end

At the end of the full size's load, about 70,000 clients disconnected at once. Each front end then searched its scheduler's log for each stream's final record, every 6 s, although the scheduler was holding the stream for 30 s and would confirm that record.
Those reads reached 140 MB/s. The store lost its leader, the records could not be written, and so the searches went on. It had not recovered after two minutes. It calmed down when I cut the gateways off, and was overloaded again as soon as they returned.
So that run's history could not be exported. The runs before had the same reads, but three store nodes with a core more each.

Now a close awaits a connected scheduler's confirmation for 45 s. Searches of a running scheduler's log also have a window, which a slow search closes for ten times its duration.

| The end of a quarter's load | `43a90083`, 350/s | `82cc71de`, 500/s |
|---|---|---|
| Batches that gateways read, at the most | 120 MB/s | 0.4 MB/s |

That removes the trigger. Whether a store that is already overloaded now recovers at full size has not been tested: the searches of fenced logs still run eight at a time per gateway, and retry after 0.5 s.
