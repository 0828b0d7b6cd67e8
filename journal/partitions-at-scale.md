# Partitions on separate machines

## Question (written before the runs)

One machine has no network delay, and its cores are shared by every role. With one scheduler per member, frames in columns and the
int16 cache, does an eighth of the co-op serve 250 `full` requests/s at 40 ms round trips, and where does the time go if not?
The smallest cluster that answers this has 750 members on about 150 cores.

The eighth then left a question that only the full size answers. Every gateway receives every claim and member row, and may send tokens
to every other. Do those costs, which grow with the square of the gateways, end the gain at 6,000 members? The smallest cluster that
answers this is that of [the earlier run](full-size.md), which also makes the two comparable: 656 cores for about 15 minutes.

## Set-up

`benchmarks.machines` ran 40 `tiny` models on 8-core AMD EPYC VMs, whose network is tunnelled on their own cores. Members are 40 ms from
everyone, 1% cheat, and 1% leave each minute. The load is `full` (1,155 + 211 tokens), steady, from 500 accounts, over HTTPS, and
a new model leads every 30 s. Python was a 3.11 build without profile-guided optimization. Every column is one run of 80 or 90 s, so no rate is
sustained, and `python -m benchmarks.machines report` printed the figures. No checked answer of an honest chain was wrong, but only 19 to 105 were checked per run.

## Where the time goes at full size

6,000 members on 60 VMs, 72 gateways on 12, 24 replicas on 4, and the store and coordinators on 3: 632 cores, at `ac2cdbc`.
The release's columns come from [its run](full-size.md) on the same layout, but on other VMs and with another load generator.

| | 066d9f5, 455/s | 455/s | 066d9f5, 830/s | 830/s | Limit |
|---|---|---|---|---|---|
| **On time** | 84 to 90% | **92.2%** | 52 to 64% | **93.9%** | |
| On time/s | 383 to 412 | 419 | 430 to 526 | **779** | **2,570** (a) |
| On time, by 30 s | | 86, 97, 94% | | 90, 97, 96% | |
| Refused / late / failed | 7.8 / 7.9% | 0 / 7.8 / 0.04% | 20 / 28% | 0.02 / 6.1 / 0.03% | |
| First token, p50 / p99 | 0.55 / 2.2 s | 0.35 / **5.5 s** | 0.77 / 3.0 s | 0.35 / **3.9 s** | 0.2 s |
| Time per token, p50 / p99 | 0.27 / 0.39 s | 0.24 / 0.33 s | 0.29 / 0.44 s | 0.23 / 0.36 s | 0.14 s |
| CPU ms per request: members | 570 | 249 | 490 | 201 | 187 (a) |
| Gateways / replicas / store | 88 / 21 / 8 | 95 / 25 / 20 | 70 / 19 / 5 | 63 / 13 / 11 | |
| Whole machines | | 517 | | 361 | |
| Member machines: programs / system / disk / other tenants / idle, % | 44 / 16 / 0 / 12 / 27 | 21 / 10 / 0 / 7 / 62 | 57 / 20 / 0 / 9 / 13 | 31 / 11 / 0 / 5 / 52 | |
| Member machines not idle: p50 / p90 / last | | 35 / 53 / 63% | | 46 / 60 / 79% | |
| Gateway machines not idle: p50 / p90 / last | | 67 / 71 / 77% | | 77 / 82 / 91% | |
| A frame's ms at a hop: link / queued / no core / computing / spool | | 22 / 0.5 / 0.4 / 2.2 / 0.5 | | 23 / 0.8 / 1.0 / 3.1 / 0.7 | 20 on the link |
| Members' frames per request | | 68 | | 42 | |
| Failovers/s | 61 | 16 | 265 | 34 | |
| Sent by the store, MB/s | 84 | 67 | 93 | 77 | |
| Oldest check | | not measured (b) | | at least 32 s (b) | |

(a) `benchmarks.machines floor` ran the kernels alone on five of the member VMs, with all 8 cores busy: 157, 168, 176, 201 and 233 ms, of which
46 to 68 are the prompt. The limit is 480 cores at their mean. The loaded co-op is so near it partly because its machines were half idle, which makes each core faster.
(b) Three quarters of the queries of `/v1/audits` took over their timeout of 5 s.

**Start-up got slower.** Half of the members were admitted after about 120 s, where the release had all of them. The store then failed a read for 5 s, which ended the
measurement; 5,998 were active when next asked, after about 200 s.

### Why the last were last

1. **First tokens, not streams.** The members' machines were half idle, a hop added 5 ms to the network's 20, and few completed requests had failed over (389 at 830/s, of which 123 were late). But a tenth
   of the first tokens took over 1.3 s. Misses gather in the first 20 s of a run, which the warm-up precedes, and in the 10 to 20 s after a model becomes the leader.
   Nothing yet divides a first token's wait. The candidates are an allowance from the slow store, other schedulers' refusals (86/s at 830/s, of which clients saw 0.2), and new links.
2. **The store is busy whatever the load.** Each etcd took about 3 cores at both rates, and 1.9 to 2.8 shortly after the start, without requests. One node served 21,700 range reads/s and 12,900
   watch events/s before the load reached its rate. From the code, and not measured apart: every gateway reads up to 256 standings every 2 s; it receives every member row and claim from three
   nodes; and its periodic refresh scans the whole member table if any write is in flight, which is nearly always. The ledger's own [model](ledger-polls.md) counts none of the last two.
3. **Gateways.** They took 63 ms per request, and eight sampled ones 45 to 87% of a core. Their profile is flat: the front end 26%, the scheduler 26%, the event loop 18%, node connections 15%, and the store's client 13%.

At these costs, 2,000/s would keep 400 member cores and 125 gateway cores busy, so 1,200 cores would do. The 72 gateway processes would not, and more of them
would load the store further. The store's reads, and the first token, therefore come next.

## Each change on an eighth

754 members on 13 VMs, 21 gateways on 3, 8 replicas on 1, and the store on 12 cores: 148 cores. Each column is a new co-op that was offered 170/s with the same seed, on the same VMs.
The kernels alone took 185 to 225 ms there, which allows 520/s. The target of 250/s is missed.

| | Release | Partitions, frames, int16, format 4, token messages | + cost model | + calmer placement | + less pacing |
|---|---|---|---|---|---|
| On time | 46.8% | 63.6% | 60.3% | **75.6%** | 59.0% (c) |
| Refused / late | 36 / 17% | 24 / 11% | 18 / 21% | 10 / 14% | 32 / 9% |
| Time per token, p50 | 305 ms | 251 ms | 309 ms | 311 ms | 282 ms |
| CPU ms: members / gateways | 628 / 116 | 523 / 118 | 381 / 107 | 327 / 90 | 370 / 118 |
| Members' frames per request | | 442 | 121 | 77 | 94 |
| Failovers/s | 64 | 24 | 24 | 12 | 7 |
| Sent by the store, MB/s | 17 | 24 | 20 | 9 | 8 |
| Member machines: other tenants / idle | 11 / 13% | 7 / 17% | 16 / 26% | 13 / 34% | 19 / 35% |

(c) The replicas' one machine lost 28% of its time to other tenants and fell behind, and full audit windows caused two thirds of the refusals. So this column says little about pacing.
The replicas then judged three jobs per resolved check. The same co-op next served 96.8% of 110/s on time; the release's served 44.6% of 120/s.

With [that fault](bugs/replica-overload-repeats-checks.md) fixed, at `679698e` and on other VMs, the replicas judged about 1.2 jobs per passed check, and the oldest check was 31 s.
Yet only 56.7% were on time, with 15% refused and 28% late. Other tenants took 19% of the members' time, half of one machine's, and 21% of the gateways'. So the
eighth's differences of up to 20 points are within what other tenants cause, and only its CPU times and counts show a change's own gain. Routes do not yet avoid a slow machine well enough.

An earlier version of the cost model, with HTTP forwarding, had 52.6%. Before it and format 4, a co-op served 69% and then 87% of 150/s.

## Placement oscillated

With the cost model, coordinators admitted 31 blocks/s on 754 members, where the release admitted one. `python -m benchmarks.placement` reproduces that without I/O.
Members follow demand within seconds, and whole partitions followed the same shift, so each kept undoing the other. A partition that moves also leaves its
standbys behind, at both gateways.

| Simulated: 750 members, 21 gateways, 170/s, 600 s | Block loads/s | Changes of scheduler/s | A request's gateway over the mean, p99 | Streams per chain, p99 |
|---|---|---|---|---|
| Before | 24.7 | 15.8 | 1.63 | 186 |
| Partitions never move by load | 9.2 | 6.3 | 1.91 | 178 |
| They follow a 120 s average | 16.0 | 10.2 | 2.15 | 174 |
| They move only above 1.75 times the mean | 13.4 | 8.5 | 1.64 | 190 |
| They move once an imbalance has lasted 75 s | 9.3 | 5.8 | 1.86 | 184 |
| Members move at twice the pressure instead of 1.5 times | 18.5 | 11.8 | 1.63 | 208 |
| **Both of the last two** | **6.0** | **4.1** | 1.83 | 202 |
| Members never move (360 s) | 1.4 | 1.2 | 3.27 | 371 |

I chose both, because a lasting imbalance is still corrected, as is a new gateway. On the VMs, admissions fell from 31/s to between 3 and 10.

## Wrong guesses

- **One owner would by itself make frames large.** The old pacing began above three models per gateway, and a gateway now has about two. So chains ran unpaced, at 442 frames per request.
- **Token messages would halve the gateways' cost.** On the VMs it stayed between 106 and 132 ms. Calmer placement and a higher rate lowered it more, so much of it is fixed.
- **A warm-up of 20 s would do.** A stream lasts about 50 s at this delay, so its prompts arrived nearly three times as fast as the run's, and half were refused. It now takes 40 s, and 7 to 44% still miss.
- **The first floor was 267 ms.** It had used the float32 cache by mistake, which makes it the release's floor.

## One machine, before the cost model

The table has three alternating runs of `--steady full:50:40` on 32 vCPUs, with 8 gateways and 500 accounts. They are too short to show a sustained rate.
The release was overloaded at this rate, which raises its cost per request.

| | `066d9f5` | `8dab1bf` |
|---|---|---|
| On time | 63.4, 62.5, 50.7% | 100, 98.7, 98.9% |
| CPU ms per request | 863, 846, 1,064 | 461, 444, 476 |
| Of those, in members | 592, 605, 767 | 329, 312, 345 |
| In gateways | 124, 121, 157 | 66, 67, 70 |

The [later runs](../docs/performance.md#inference) at `0375b83` were worse, on another machine with more interference. The two commits were not run alternately, so the cost model may or may not be the cause.
