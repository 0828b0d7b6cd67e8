# One feedback limit on a gateway's admitted work

Its rules of admission, pacing and routing are superseded by [the cost model](cost-model.md) and [chains](lasting-chains.md).

## Problem

Under overload, 18% of the admitted `full` requests were late, and journal/scheduling.md did not know why. Refusals were not timed.

Unless stated, figures are single runs on 8 cores of a busy VM: 10 `tiny` models, 188 members, 3 gateways, etcd and the load
generator, with outputs capped at 200 to 400 tokens. Capacity there is 20 to 24 requests/s. A client recorded every token's time.

## What was late

At `16789e2`, `full:12+45+150:20+45+35` made 357 of 2,411 admitted requests late. Only 8 missed their first token. The median first
late token was the 26th: a young stream had used up the slack of its first deadline.

| Cause | Evidence |
|---|---|
| The gateway held the **mean** step at 0.18 s | Popular models and chains of 7 or 8 blocks then took 0.20 to 0.25 s. |
| A model's mean latency followed slowly | A batch of samples was weighted by the time since the last *request*, so the estimate was slowest under overload. Found in the code. |
| Contention was learned as a chain's idle speed | An 8,000-token prompt then got 8 times that time as its timeout, ran last, and took up to 6 s. |

The long queue gained little. Mean steps of 0.13 s gave 3,700 to 4,000 tokens/s, and 0.145 s gave 3,900 to 4,150 in the same co-op.

Refusals took 73 ms (p99 579), because a gateway ran for 27% of the time and waited for a core for 67%.

## Design

One limit replaces those on requests, streams and long prompts. `gateway/admission/limit.py` defines the terms.

| Choice | Rejected | Reason |
|---|---|---|
| The signal is the deadline use that a quarter of the load, and two models, reach | The mean; the maximum | The mean hides long chains. With the maximum, one slow member closes the gateway. |
| Models above 1B give no signal | | Their members share no cores, so their own schedules suffice. |
| Network time comes from the kernel's minimum round trip | The fastest step; pings | Pacing adds 0 to 120 ms to a step, and pings wait for a core too. |
| A waiting prompt counts as up to 70 streams | Counting requests | A count does not bound prefill work. |
| A request's own account and model count again | One queue for all | A flood would take every free slot. |
| Targets tighten with the share of refusals | One target | Below capacity, a queue should absorb a burst. |

Each change in turn, as the on-time share of admitted requests. Each run steps up to about 4 and 12 times its first rate.
`mixed` is `full` with 8,000 tokens in a tenth of the prompts.

| Change | `full` | `mixed` | 4,000 + 15 | `short`, 4 times |
|---|---|---|---|---|
| None | 85.2% | | | 100% |
| A feedback limit on the request count | 100% | 96.1% | 73.4% | 81.7% |
| Prompts weigh more; the limit is at most twice the recent peak | | 97.4% | 80.3% | 93.4% |
| Raw first-token times in the signal; a peak speed that resists contention; a smaller burst | | 99.9% | 95.4% | 100% |

Wrong guesses:

- A prompt's *unexplained* delay seemed the right signal. The speed estimate follows contention and explains it all, so it stayed near 0.
- Feedback alone seemed fast enough. A step in `short` queued 2,900 requests first.
- A floor of about 60 requests per gateway seemed harmless. On 32 vCPUs whose host withheld three on average, the limit stayed at the
  floor, and 12% of the admitted requests were late. The floor is now a third of that.

## Results

`full:18+66+220:15+45+45` in new co-ops, three alternating runs of `5bc101e` with the old and the new admission:

| | Old | New |
|---|---|---|
| On time, of admitted | 85.6, 92.3, 90.1% | 100, 99.9, 100% |
| On time/s | 22.8, 23.4, 25.7 | 24.7, 23.8, 26.3 |
| Refusal p50, ms | 92, 89, 95 | 7, 6, 6 |
| Refusal p99, ms | 739, 611, 748 | 130, 109, 128 |

The gain in the rate is within the noise. `full:12+16+20:80+80+80` had no refusal and no late request, with targets of 0.85 and 0.7.

On 32 vCPUs (docs/performance.md), most late requests were in the segment that started the overload. The targets were then lowered to
0.78 and 0.68, which was not measured by itself. That machine served 33/s; the earlier 53/s had come from a 20 s phase.

`benchmarks/inference.py mixed:15+45+150:150+150+150` at `edbee01`, on the 8 cores with uncapped outputs and `--set member_niceness=10`, had
99.7, 99.4 and 99.2% of the admitted requests on time, and a refusal p99 of 16 ms. Its on-time rate fell from 12.8 to 11.6 and 8.4/s,
which **misses** 90% of the peak. Whether the limit or other work on the host caused that was not isolated, nor were its 30 failovers.

## Refusal latency

`shardex up` runs members at niceness 0, so its gateways wait for cores like any member. With the default of `shardex join`,
`--set member_niceness=10`, the p99 of `full:20+75+250:20+45+35` was 20 ms instead of 162. `up` was left unchanged, because one pair of
`short` overloads admitted 510 to 810/s with it and 640 to 1,120/s without, with a p99 of 440 ms in both.

## Audit work

It is not reserved per request. On shared cores, checks delay steps and so lower the limit. On a replica's own cores, the audit window
refuses new requests for the affected blocks, and running streams continue.

## A tenth of the members paused

| Phase | On time, of all offered |
|---|---|
| `short:800:16:pause` | 100, 99.9, 99.9%; 95.9% when the cores were already 90% busy before the pause |
| `full:19:70:pause` | 99.6, 90.3% |
| The same with `experiments/chain/spread_failovers.patch`, alternating | 100, 90.1% |

19/s is 80 to 95% of the peak, which moved with the host's load. Nearly all misses are refusals while the streams' prompts are computed again. The first three `short`
phases also had the patch, which does not delay such short streams.

# One target, with headroom

Figures from here on are from separate 8-core VMs, each with the same quarter-size co-op. Their capacity for `full` was 11 to 23
requests/s, and moved by a third within an hour. Except in the ten-minute overload table, a patched client stopped waiting 12 s after the
schedule, counted an open stream by its deadlines so far, and checked no answers. A peak is the rate of the last two thirds of an overload.

## Problem

- **Were cores idle while requests were refused?** Little: 1 to 10% at 3 to 20 times the capacity, and 5 to 19% near it. So 33/s on 32
  vCPUs was probably near that machine's capacity. Its 52 to 57/s had come from 25 s phases, which only fill it with streams.
  `short` at 8,000/s left 18 to 22% idle, while the three gateways' event loops were delayed by refusals.
- **Refusals tightened the target, which caused more refusals.** A paced step takes 0.12 s on idle cores, which is 0.6 of the interval.
  The overload target was 0.68, so any further 16 ms, whatever its cause, lowered the limit to its floor.
- **A step from idle to 10 times the capacity made about 90 requests late**, which is 1% of ten minutes.

## Options

| Design | Result | Kept |
|---|---|---|
| One target of 0.9 for steps, 0.5 for prompts, and 75 ms for the event loop | 1 to 2% idle, but 2 to 3% of `full`, 1 to 6% of `mixed` and 1 to 5% of `short` were late. Under overload, as few as 1% of the admitted prompts had 8,000 tokens, instead of 10%. | No |
| Targets of 0.72, 0.36 and 45 ms. The limit starts its fall at up to 1.4 times the admitted level, and is divided at once by a higher pressure. | The tables below | Yes |
| A stream that is ahead waits after a step over 0.15 s, so that prompts get the cores | The limit rose, and streams lost the slack that a failover needs: 210 of 1,420 late in a paused phase | No |
| The same after 0.2 s (`experiments/chain/delayed_steps.patch`) | 6 to 29 misses per pause, against 0 to 15 without | No |
| Prefill slices of half the length | 56, 68, 50 and 70 late in `mixed:150:90`, against 31, 65, 49 and 48 on the same VMs | No |
| Only the chains in use divide the gateway count, because all gateways fill the same chain first. A prompt's load excludes filling the pipeline. | With the second row and niceness 10, alternating: 69 to 86 late in `full:200:20`, against 78 to 97 | Yes |
| A burst level of 400 instead of 600 | 31 and 56 late in `mixed:150:30`, against 60 and 77. Only two pairs, with 1 to 4 cores stolen. An idle gateway now admits two 8,000-token prompts of one model and account, not three. | Yes |
| Members of `shardex up` at niceness 10 | Refusal p99 in those `full:200:20` phases: 29 to 51 ms, against 294 to 839. Niceness 5 gave 53 to 160 ms in other phases. `short` served 626 and 893/s, against 621, 707 and 894. | Yes |

I had expected waiting streams to work like earliest deadline first. They hid the overload from the limit instead.

A prompt's load no longer grows with measured contention. So 120 chats of 300 tokens always have a level of 360, below the burst level.

**With delay.** Each connection delayed its received bytes by 20 ms, in `full:8+30+10:70+50+70`. Steps took 0.20 s at a pressure of 0.55, and 0.26 s
under overload. The limit rose again within 15 s of its end. I had guessed that distant members need a higher target, but 0.9 made
10.5% of the overload's admitted requests late, against about 5%. **Both miss 1%**; the deadline allowed 0.14 s for the network, which is too little
for chains of 7 and 8 blocks. One run each, and none with the old design.

## Ten minutes at each rate

`benchmarks/inference.py PHASE:600+600+600 --check-fraction 0.003 -- --standin-count 10 --members 188 --gateways 3 --store etcd --behavior 2:skip=0.05`,
at `15b0d63` with the burst level of `ec63f41`. One new co-op and VM per row:

| Phase | On time/s | On time, % of admitted | Refusal p99, ms | Idle, % | Stolen, % |
|---|---|---|---|---|---|
| `full:190+57+19` | 18.6, 17.3, 16.2 | 99.44, 99.86, 99.98 | 31, 25, 30 | 2, 4, 9 | 0, 0, 0 |
| `full:19+57+190` | 18.5, **15.3, 13.2** | 99.99, 99.17, 99.99 | 20, 44, 33 | 13, 6, 6 | 1, 7, 4 |
| `mixed:16+48+160` | 13.7, 13.7, 13.7 | 99.20, 99.18, 99.73 | 23, 21, 21 | 9, 2, 1 | 0, 0, 0 |
| `mixed:160+48+16` | 11.6, 11.8, **9.5** | **98.94**, 99.52, 99.68 | 63, 30, 36 | 5, 4, 8 | 11, 2, 5 |

No request failed, no check was older than 4.9 s, and no gateway exceeded 155 MiB. The second row served 21.6/s in its first 200 s at 57/s,
and 12 to 14/s from the time that its host began to steal cores. The first row's 16.2/s is 87% of its peak: arrivals are bursty, so a load
near the capacity is refused in some seconds and leaves cores idle in others. Half of the late `mixed` requests had long prompts.

## A full member after status 200

A member reserved a job's memory when the prompt reached it, which can be minutes after the status line. Now the status line waits for a token,
or for every member's answer to `StartJob`. That call is made at once for a costly prompt, and otherwise after 1.5 s, so most requests never pay for it.
A running stream whose replacement is full retries for a minute. `tests/e2e/test_full_members.py` gets status 200 without the call.
The run on 4 GiB machines that showed the fault was not repeated.

## Pauses

A failover's prompt now has the timeout that its stream can spare, so new prompts precede it. A stream waits for a silent member for up to 3 s,
by its age, so not all prompts are recomputed at once. Neither gain exceeds the noise: 6 of 10 pauses made no request late with a first version of that wait, and 3 of 8 without it.
Three of the ten, with 1 to 2 cores stolen, kept only 89 to 92% of their 90 s on time.

`short:0.8x:60:pause`, at 834/s, kept 99.96% on time once and 100% five times in one co-op, at `15bb676`.

`full:55:150 full:0.8x:600:pause` at `ec63f41` **misses** 99% on all five VMs:

| Offered/s | On time, % | Late | Refused | Of those, within 30 s of the pause |
|---|---|---|---|---|
| 12.0 | 98.85 | 0 | 83 | 59 |
| 11.8 | 98.66 | 35 | 60 | 68 |
| 10.8 | 97.89 | 9 | 128 | 82 |
| 18.3 | 96.61 | 107 | 265 | 301 |
| 16.9 | 95.49 | 3 | 454 | 5; nearly all others came in the last 120 s, once the host stole cores |

At 80% of the peak, the cores are 70 to 85% busy. A `tiny` stream is not resumed, so each of 120 to 340 failovers computes its prompt again
in every block. I estimate that at several seconds of the whole machine. Resuming such streams would leave about a sixth of that work, and was not tried.

## At full size

The quarter-size co-ops did not predict `mixed`. On 750 members and 32 Zen 3 vCPUs at `6e41063`, 492, 1,250 and 1,666 requests were late at 30, 90 and
300/s, and one timed out. The first token's p99 was 2.7, 3.7 and 4.1 s. Of 12 schedules, each run used the one whose last stream ends first.
That commit precedes `ec63f41`, `d4b66aa` and `db56c38`. Which requests were late was not recorded; the guess is long prompts, which get eight times their
idle time where it exceeds 60% of the deadline.

One check reached 65 s, in the run with most convictions. On one Zen 5 core, convicting a last block after 8,000 tokens takes 55 s, and an inner block
0.4 s. The last block's first output needs the whole prompt in each of 33 runs. The reference could skip the last layer's other rows, as the kernels do.

`full:52+156+520:600+600+600` at `269842c`, on 28 Zen 5 vCPUs, also missed: 2,110 requests were late, mostly at three times the capacity, and the refusal p99
was 244 ms. Its first token p99 was 1.1 s, so later tokens were the late ones. The quarter-size runs preceded `d4b66aa`, `db56c38` and `988c76b`; whether those or
the size made the difference is unknown.
