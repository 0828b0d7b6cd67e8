# Why repaired chains refused requests

## Problem

On 756 members at 160 `full` requests/s, 70 members were killed at once. For 20 s a third of the new requests were refused, mostly as `no_route`, and 522 of 1,880 streams that
failed over were late. Meanwhile every replica used 0.7 to 0.9 cores, twice as much as before.

`python -m benchmarks.slow_machines kill` showed nothing of that, because its members had no checks. With the real windows and one queue for the replicas, it had 88% on time, and the same refusals.

A member's loss ends all jobs of its chain, often 150 to 300, in one instant. One of the first dozen is drawn, and the rest count as ended past that check. So the 64-job window of every
surviving member was full until most of the burst had been judged. The same loss gave the replicas about 1,000 further checks, over 10 s of their usual work. The standby was ready, but the other five members took no job.

## Options

| Option | Verdict |
|---|---|
| The jobs that run when a check opens add to its 64 | Chosen. The member could not be refused them anyway, and the bound of 400, on which P4 rests, is unchanged. |
| Exempt only the jobs that a failure ended | Not built. A colluding neighbour can cause a failure, so the worst case is no better. Half of the attempts also end with a neighbour's report, before the scheduler sees the loss. |
| Count a burst's drawn jobs last | Not built. The order would depend on the draws, which raises P4's lag by the size of the burst. |
| Raise the 400 | Not built. It spends the margin of P4 that withheld edges need. |
| Front ends keep sending to a chain that runs on a standby, after its member shows as offline | Not built. In the simulation, with 3 chains at 4.5 requests/s each, it gave 99.79% instead of 99.61%. |

## Measurements

The simulation had five chains of six blocks, with one standby per block. The options were `--partition-count 5 --token-s 0.00005 --stolen-share 0.05 --duration-s 40`. It charges a scheduler nothing for a
failover, and has no placement. The co-op's target is 2 requests/s per chain; the run above had up to about 6 on its busiest.

| Requests/s per chain | Replicas' utilization without faults | Seeds | On time before | After |
|---|---|---|---|---|
| 3 | 50% | 10 to 15 | 98.33% | 100.00% |
| 4.5 | 50% | 0 to 2 | 87.98% | 99.78% |
| 4.5 | 50% | 10 to 15 | 85.94% | **97.90%** |
| 4.5 | 70% | 3 to 6 | | 99.60% |
| 4.5 | 25% | 10 to 15 | | 99.95% |

Real processes agreed: one gateway, two replicas and two `tiny` chains on three cores and loopback, with 150 running streams of 300 prompt tokens. One holder each of two blocks was killed. The runs alternated.

| Seconds | Before | After |
|---|---|---|
| A stream's longest gap: median | 2.4, 3.6, 2.9 | 0.6, 1.7, 1.5 |
| Maximum | 3.3, 8.5, 4.0 | 1.8, 3.4, 2.6 |
| The slowest new request's first token, rounded down to 0.5 | 1.0, 2.0, 1.5 | 0, 0.5, 0.5 |

The cost is a larger gain for a pair that withholds its edge. At 100 `short` requests/s, with 40 cheaters per row, it rose from 659 to 720 mean jobs in replica mode, and from 622 to 701 in screen mode.
With a self-paid stake it rose from 704 to 771, and from 664 to 740. The strategies `withholds` and `skips all after 12 jobs` gained at most one job more. At 4 `full` requests/s, none of 440 cheaters got more than 50 jobs past a check.

## Retries of continuations

At full size and the peak rate, before the change above, the same loss made schedulers refuse about 6,000 tries/s, five times the refusals that clients saw. A stream without a chain tried again every 0.5 s, and
each refusal costs two gateways CPU time. That delay now doubles while the model is full.

A variant of the simulation charged the gateway 1 ms per try and 4 ms per admission, which are guesses. It had no standbys, one or two tries per round, 2.5 requests/s per chain, and seeds 10 to 12. Only its ratios mean anything.

| Longest delay | `limit` refusals per request, at 0.12 and 0.18 ms per token | On time |
|---|---|---|
| 0.5 s | 17.6, 18.1 | 24%, 14% |
| 2 s (chosen) | 0.9, 2.7 | 42%, 34% |
| 4 s | 0.6, 0.7 | 51%, 46% |

With 4 s, a stream would have only ten tries before it fails after 30 s, which the simulation omits.

## The timing of recomputations is not the limit

At full size and 2,000 requests/s, at `ffb17c7d`, the loss of a tenth of the members made 48,000 streams fail over, and about 33,000 requests miss, half of them refused. Per second:

| | Before | First 10 s | Next 10 s |
|---|---|---|---|
| Members' prompt rows; decode rows, in millions | 13.0; 2.5 | 28.7; 1.4 | 24.4; 1.7 |
| Cores of members; gateways; replicas | 478; 94; 23 | 525; 109; 40 | 518; 107; 44 |
| Streams opened at other gateways | 2,004 | 5,709 | 5,615 |

The recomputations equal about 30 s of the co-op's prompts. The opened streams exceed the refusals and the first tokens, and the logs' writes gained about 600 keys/s afterwards, so probably a third or more of the streams
found no route at their scheduler, and continued at another. No counter of the run showed that directly.

`python -m benchmarks.slow_machines kill --stolen-share 0.05 --kernel-s 0.22 --max-prompt-stretch 1.5` compared the share of its lead for which a stream may wait. With standbys, it had 4 chains at 4 requests/s on 6.2 cores. Without, it had 6 chains on 7.5.

| On time, % | Seeds | 0.75 (kept) | 0.9 | 1 |
|---|---|---|---|---|
| One standby per block | 0 to 5 | 93.7 | | 97.6 |
| | 20 to 31 | 92.6 | 93.9 | 94.8 |
| | 40 to 51 | 96.2 | 96.3 | |
| No standby, 3.2 requests/s per chain | 20 to 25 | 70.0 | | 68.6 |
| No standby, 2.5 | 40 to 45 | 77.4 | 77.5 | |

A longer wait helps a little where a standby takes over. Only the case without one resembles the real run, with as many late streams as refusals, and there no share matters, not even 0.4: the broken chains' capacity is missing.
Starting recomputations under more pressure was no better either, with 93.2% for a limit of 0.9 and 90.8% for 1.2, against 93.7%. What remains is to repair more chains at once, and to recompute only the lost block of a small model.

## Streams that leave all at once

At full size, the loss of a tenth of the members saturated the gateways. A scheduler paced recomputations only by the prompts that they added, and one that finds no route adds none. So all streams
of a chain without a standby went to other schedulers in the same instant, although most could have waited for seconds. Now at most ten start per second, unless their pauses are over.

The simulation's options were `kill --duration-s 30 --stolen-share 0.08 --token-s 0.00004 --max-prompt-stretch 2 --kernel-s 0.2 --rate 2.2 --core-count 5`, on 14 seeds. It was not measured with real processes.

| Starts per second | No standbys: on time | `limit` refusals per request | One standby: on time |
|---|---|---|---|
| Unlimited | 73.7% | 0.45 | 94.1% |
| **10** | 97.0% | 0.001 | 98.1% |
| 5, and pauses of up to 90% of the lead instead of 75% | 97.5% | 0.001 | 98.8% |

The last row gains little for its longer pauses.

## A slow gateway's handover

The guess was that requests wait for moved members although another scheduler has the model. An idle gateway did that, and now refuses after 0.25 s. But it was not the cause in
`benchmarks.slow_gateway`, whose models have one partition each, and a variant with two partitions showed no stall even before the change.

A trace with 14 competitors showed the cause. The slow gateway's claims stayed exclusive for over 7 s after the move: 4 s until it first rewrote them, and then for its last jobs and checks.
Only fencing it, so that another gateway adopts its checks, could shorten that.

## Left

- A chain with over 200 streams cannot restart them all, because the ended and the new jobs exceed 400 until the replicas catch up. That is the remaining 2% above. Spare replicas remove it,
  and so should more chains, or letting streams with a long lead wait for the checks.
- With no standby at all, and 3 requests/s per chain, two seeds had 96.8% on time. About a fifth of the holders have none.
- During the burst, gateways logged 77 verdict timeouts, and replicas judged about a fifth more jobs than checks ended.
- A `tiny` stream still recomputed every block. That made few streams late in the simulation while cores were plentiful. With them 50% busy, 94.5% were on time, and with 68% only half.
  Resuming would pass about 0.7 MB per stream through its gateway in 22 calls, and gateways are what a mass failover saturates, so it was [built only later](resumed-failover.md#small-models).
