# A tenth of the members paused at 80% of the peak

**Partly superseded** by [cost-model](cost-model.md).

## Problem

Three of seven such phases kept only 95% on time, against a target of 99%. Killing a tenth kept over 99%.

Counters in every process, read every 0.2 s, showed what follows a pause. Unless stated, figures are from 20 cores with 25
`tiny` models, 470 members and 8 gateways, in phases of `short:0.8x:12:pause`. Variants were switched inside one co-op where
possible. Each phase pauses other members, and the host's speed moves by 15% between phases, so single figures are noisy.

## Two changes, of which one was kept

**The ping timeout was stale.** It was 0.25 s plus four times a moving mean of the round trips. Pings are sent only when a step
is late, so the mean still held the last overload, and the late answers of the last pause. The first failover came 0.4 to 0.8 s
after the first ping. With the median of the last 15 answers it comes after 0.2 to 0.4 s, because the route's healthy members
have just answered.

**The admission limit had no room for the backlog.** It was at most twice the running requests, about 0.6 s of arrivals, so a
gateway refused requests while first tokens took under 1 s. Bursts alone cost 0.7 to 1.1% without any fault. The limit may now
exceed the running requests by one second's admissions. In three phases each, the peak was 3,331 to 3,731/s with that and 3,074
to 3,714 without, and a 3x overload made no request late with either.

On 32 cores with 750 members, three alternating co-ops each ran three phases of `short:0.8x:16:pause`:

| Host's peak | Version | On time, % | Late requests |
|---|---|---|---|
| 2,700 to 4,000/s, up to 4 cores stolen | `ecce0b6` | 100, 100, 100, 99.9, 99.9, 99.5, 99.8, 99.5, 98.2 | 98 |
| | The median alone | 99.8, 99.2, 100, 100, 100, 98.5, 98.6, 100, 100 | 210 |
| | Both changes | 98.6, 100, 98.3, 99.3, 100, 100, 99.8, 100, 99.5 | 122 |
| 2,700 to 3,700/s, quiet | `ecce0b6` | 93.3, 99.4, 98.0, 99.4, 94.1, 99.9, 97.9, 99.8, 96.1 | 1,721 |
| | `6549ec1`: both, and probation | 89.2, 98.6, 99.1, 98.6, 100, 100, 95.5, 99.5, 98.3 | 874 |

On the quiet host, the median of the first token's p99 fell from 1.18 to 0.79 s. **The on-time share did not improve.** I had
expected it to, because on 20 cores the median alone cut late requests from 1,163 to 134 in four phases.

**The median was then reverted.** With 6,000 members at 4,000 requests/s, 18 honest members of one machine became supervised
within a minute, 17 of them for a missing receipt. Some machines of that run had 40 to 50% of their CPU time stolen. A median ignores a
slow minority, and a gateway waits only 0.5 s for the receipt of a member that it considers unresponsive. That cause is inferred from
the code, and the run was not repeated with the mean. The designs below were measured with the median.

## What limits it

**A block without a holder.** 750 members give each of 240 blocks three holders. Pausing a tenth takes all three of some block in
about one phase of four, and its model is refused. That cost 0.5 to 1.4% of a phase, and 7% once, when a popular model was hit.

**A block with one holder.** P4 allows a member 400 jobs that are running or past its oldest open check. The most popular model has
a quarter of the load, and is left with such a block in about one phase of six. `short:2700:16:one-holder` sends that holder 700
requests/s. In three phases each, 100, 99.1 and 99.3% were on time, and 100% in all three with the bound doubled, which P4 does not allow
in screen mode.

**CPU.** Batches are smaller below the peak. On the quiet host a request took a median of 8.5 ms at the peak and 9.6 ms in the paused
phases, so 80% of the peak needs about 90% of the cores. A backlog of half a second, and the repeated work, then take seconds to
clear. A further 10% is within the difference between two consecutive peaks of one co-op, which was up to 18%.

Members that were paused during a drawn job are also supervised, which relays their edges. That adds to the next phases' cost.

## Designs that did not win

All but the last, which was adopted later, are in experiments/chain.

| Design | On time with it, % | Without it, % | Conditions |
|---|---|---|---|
| A hedged attempt on another route after 0.25 s | 99.9, 97.7, 88.7, 89.6 | 99.7, 95.1, 92.6, 100 | 16 cores, at 92% of the peak. Its third phase lost a model with 14% of the load. A hedge needs CPU and lag, which are the two limits. |
| No wait for a batch near the lag bound | 97.3, 97.8, 98.7, 99.0 | 96.0, 87.0, 98.3, 98.3 | One holder, and the bound scaled to 20 cores. The 87.0 had no holder for a time. |
| Checks before the commit near the lag bound | 96.0, 100, 99.0, 98.6 | the same | the same |
| Both of those | 100, 98.3, 100, 97.6 | the same | On 32 cores: 99.3, 99.8, 99.8 against 99.8, 98.7, 99.9. |
| Routes that keep a first member's jobs together | 98.7, 100, 100, 96.6, 99.1, 99.3 | 97.1, 100, 94.1, 99.6, 98.7, 99.7 | 32 cores, alternating. It also batches the checks of probation. |

The last one follows from the counters: for 2 s after a failover, the same load causes twice as many batches. Its mean is 0.8
points higher, which is inside the noise of six phases. It is the most promising of them.

## Standbys, and a timeout that is evaluated late

Two of the three limits were placement's, not the hardware's. In screen mode a block has 12 loaders, which serve it when no holder
can. In replica mode it had only its three holders. Now five members load each block. A member is a standby for at most one
block, of another model, and only if both fit its limits. An idle `tiny` member takes 17 MiB instead of 15.

With standbys alone, five phases on 20 cores kept only 86 to 94% on time, although one of them served most of a model that had lost
all holders of a block. The counters showed why: the first failovers came 0.8 to 1.4 s after the first pings. A ping's deadline
was fixed when it was sent, from a mean that still held the last overload and the answers of the members that had last been resumed.
Meanwhile 500 slow steps were diagnosed, each with six calls.

The deadline is now computed at every sweep, from a mean that the route's healthy members have just updated, with a weight of
0.05 instead of 0.02. Answers after more than 5 s are not counted; with 2 s, as in this section's runs, a gateway never adapted to
round trips of 2.5 s. The cost, on a virtual clock: after 75 members answer 3 s late, the next failover takes up to 1.65 s instead of 0.5. Unlike the median, it still adapts to a slow minority. The first
failovers then came 0.2 to 0.4 s after the first pings.

| Added in turn, 20 cores | On time, % | Conditions |
|---|---|---|
| Standbys | 93.5, 90.8, 86.4, 86.4, 91.1 | 2,510/s |
| The late deadline | 100, 95.0, 99.8, 100 | 2,569/s |

Two more designs were switched inside one co-op, while other work ran on 12 more cores:

| | Fixed order, 2,472/s | Shuffled, 2,077/s, supervisions lifted between phases |
|---|---|---|
| Neither | 100, 69.2, 83.9, 81.1 | 100, 100, 99.96, 99.9, 96.3 |
| **Routes that keep a first member's jobs together** | 100, 100, 100, 100 | 100, 100, 100, 100, 100 |
| Members at niceness 10 | 100, 100, 97.9, 99.9 | 100, 100, 100, 100, 100 |
| Both | 97.7, 100, 82.0, 87.4 | 100, 100, 100, 100, 96.6 |

The first column overstates the differences. In its bad phases the cores were already saturated before the pause, at the same
load; the next section has the cause. The routes were kept. Niceness was not: at the peak it moved the queue to the members, where
admission control sees it later, and the strict rule's share fell from 73-80% to 67-69%.

## On 32 cores: the host's memory

With all three changes, nine phases on 32 cores kept 100, 98.2, 100, 86.6, 96.3, 100, 100, 63.4 and 98.3%, against 99.9, 90.4, 98.5,
99.6, 98.2, 96.8, 92.7, 87.9 and 81.0% for 0b267fe in alternation. So the good phases were better, and the worst was worse.

**"The host was slower" was the wrong guess.** A fixed loop, timed every 0.2 s, ran as fast in the bad phases as in the good ones.
Kernel time is what differed: 10 to 16 cores instead of 3, often starting before the pause. `perf` put a third of all samples in
`post_alloc_hook`, where a new page is first written. During those episodes, free memory fell at 300 to 400 MiB/s whatever the load,
although start-up takes 1,300 MiB/s. The VM returns free memory to its host, and gets it back at a limited rate. Each phase has other
popular models, whose members' heaps grow by about 2 GiB in its first 6 s, and a failover moves that load again.

| Design, switched inside one co-op at about 3,600/s | On time with it, % | Without it, % | Kept |
|---|---|---|---|
| Batches of 100 ms while a gateway's loop is 20 ms late on average | 99.9, 100, 98.9 | 95.7, 100, 92.7 | Yes |
| The same, on top of the next row | 100, 100, 96.4, 99.7 | 98.9, 56.9, 94.9, 91.9 | |
| Releases of evidence at 384 KiB instead of 2 MiB | 98.9, 56.9, 94.9, 91.9 | 89.9, 100, 94.0, 99.4 | No: as many page faults |
| Members at niceness 10 | 29.8, 90.0, 100 | 95.7, 100, 92.7 | No |

In the first row's two bad phases without the design, models with 12 and 25% of the load ran on standbys alone.

At fd84bcc the alternation again showed no clear gain: medians of 98.0 and 96.4%, and worst phases of 62.9 and 81.6%. All phases below 65%
were with standbys, which touch memory on more members, so they may make these episodes worse. To test the cause, one co-op first ran
`medium` twice, which leaves the guest kernel with freed pages. Its six paused phases were all 100% on time, with 1.8 to 1.9 cores in the kernel.
`medium` itself took 111, 90 and then 66 ms per request, with 6.6, 4.1 and 1.5 cores in the kernel.

## The alternation, in co-ops that have served `medium` first

Three co-ops each, six paused phases per co-op. The kernel used 1.5 to 2.1 cores in all 36 phases.

| Commit | Requests/s | On time, % | Late requests |
|---|---|---|---|
| 0b267fe | 3,402 | 100, 95.2, 94.4, 96.0, 99.6, 95.7 | 7,819 in all |
| | 3,116 | 99.96, 99.01, 99.3, 99.7, 99.6, 97.9 | |
| | 3,592 | 100, 99.8, 99.1, 98.8, 97.7, 92.8 | |
| 0fcc582 | 3,613 | 100, 100, 97.5, 99.95, 99.9, 100 | 376 in all |
| | 3,329 | 100, 100, 99.99, 100, 100, 100 | |
| | 2,827 | 100 in all six | |

So the changes do gain, and page faults had hidden it. The one miss followed the highest peak. In it a request took 7.45 ms, which
is 27 cores, or 28 with the load generator; that co-op's peak had been measured at 6.2 ms. Light single-process work ran beside that co-op.
The third pair compares poorly, because the host's speed gave it peaks that differ by 27%.

Memory is not the only difference between the first and the last `medium` phase. The replicas took 14 to 15 ms per request, then 9 to 10,
and at last 2.0 to 2.3, presumably because probation had ended and the cheaters were convicted.

## Using less new memory

I had judged earlier releases by page faults, where the net growth is what the host limits. New co-ops on 32 cores, one per cell, ran
`short:1500:8`, then three phases at 3,200/s, of which the last two paused a tenth.

| Releases; heap trimming | Anonymous memory gained, GiB | Steady phase, % on time | Paused phases | CPU ms at 1,500/s | Then `medium:600:25`, CPU ms |
|---|---|---|---|---|---|
| 10 s or 2 MiB; 30 s (kept) | 10; 9 | 73.6; 68.0 | 90.7, 99.99; 100, 100 | 9.3; 9.1 | 114 |
| 2 s or 256 KiB; 30 s | 6 | 95.8 | 87.1, 99.9 | 9.7 | |
| 1 s or 256 KiB; 30 s | 6 | 100 | 95.4, 89.0 | 9.4 | 109 |
| 1 s or 256 KiB; 2 s | 6 | 100 | 84.7, 99.97 | 10.1 | 129 |

A third less memory only moved the episode from the steady phase to the next backlog, and cost 1 to 10% more CPU below the peak.
On `medium`, members gained 9 to 11 GiB with every setting, which is the state of about 5,000 running requests.
