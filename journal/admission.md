# One feedback limit on a gateway's admitted work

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
