# The CPU cost of a request

## Problem

A `full` request cost 640 to 750 CPU ms on 32 vCPUs, against a target of 250, and `short` peaked near 2,500/s. The changes here
save 4 to 5% on one machine. The targets remain far away.

## Method

Consecutive runs differ by 10% and more, so two co-ops ran **at once** on the same 8 cores of a busy Zen 5 VM, with the same
trace. Each had 10 `tiny` models, 130 members, 4 gateways and etcd, and no cheaters. `full` ran at 7.5/s with outputs capped at 350,
and `short` at 250/s. CPU time is from `/proc/PID/task/*/schedstat` over 20 s (8 s for `short`), per offered request. The `full`
window ended before the longest streams did, so it has about 150 tokens per request.

Pacing was forced on, because a gateway sees too few of 10 models to pace fully. Without that, a request had 165 turns instead
of 73 to 107, and the profile was that of another system.

## Profile

ms per `full` request with 6 gateways, from a `SIGPROF` sampler in every process, after the first two changes below:

| Members | 232 | Gateways | 64 |
|---|---|---|---|
| Kernels, with their page faults | 128 | TLS, sockets, frames and the outbox | 20 |
| TLS, sockets, frames and the outbox | 33 | Event loop and timers | 10 |
| Spool | 15 | Text and server-sent events | 9 |
| Digests and tags | 11 | Digests and tags | 6 |
| About 60 other functions | 45 | Other functions | 19 |

No function but the kernels takes 5% of a member. In a gateway at 270 `short` requests/s, none takes 4%. Encoding and decoding
all `Step` objects takes 4 ms, so frames in columns were not built: digests, tags and the spool's index are per job in any layout.

Idle, a member uses 0.4 to 0.5 ms/s, a gateway 17 to 25 and the store about 260. The load generator's reading of 188 members' PSS
took 0.3 cores, more than its requests.

## Each change by itself

CPU of the new co-op relative to the old, in three pairs.

| Change | `full` | `short` |
|---|---|---|
| Acknowledgements on request (`6b48aa6`) | Members -1.1, -1.0, -1.6% | Members -4.6, -6.9, -5.0% |
| A layer's keys contiguous, and adjacent heads decoded together (`6452fb8`) | Members -1.1, 0.0%; compiled for AVX2, -2.7% | |
| No further event loop iterations after a batch (`8378f12`) | Members -1.0, +0.9, -1.5% | Members -2.4, -1.2, -2.4% |
| The spool's index as packed bytes (`c2b39d9`) | Members -1.7, -1.3, -0.5% | Members +1.4, +1.6, 0.0% |
| Cached text of byte-level tokens (`613fd31`) | Gateways -1.4, -4.5, -2.4% | Gateways +0.5, -1.3, -0.3% |
| All five, members | -3.8, -4.8, -4.9% | -3.6, -7.5, -3.0% |
| All five, gateways | -4.1, -4.4, -4.0% | -3.0, -2.2, -0.5% |

**Acknowledgements.** One per 16 KiB woke the sender 31 to 39 times per `full` request. The sender now asks for one when half of its
window is used. The first version failed the ping test at 5 Mbit/s. Its first delay sample had queued behind half a window, so the
minimum delay was too high. A sample is therefore also taken early in a burst, at most every 10 s.

**KV layout.** A C loop with prefetches read shuffled pages at 19 to 20 GB/s in runs of 8 KiB, and 23 to 24 in runs of 32 KiB;
64 KiB added nothing. Ten cold steps at position 1,260 went from 741-858 to 663-803 µs, faster in each of six alternating runs. The order
of the arithmetic is unchanged.

## On 32 vCPUs

750 members, 40 models and 12 gateways on Zen 3, with outputs capped at 160. CPU ms per request in three alternating runs:

| Phase | `d869b19` | `613fd31` |
|---|---|---|
| `full:30:20` | 653, 637, 616 | 653, 710, 672 |
| `short:2000:10` | 11.8, 10.7, 10.1 | 11.4, 9.4, 9.8 |

`full` was **worse** in these runs. So were the coordinators, by 5 to 12%, although they run almost none of the changed code.

Two co-ops of half that size, without cheaters, then ran `full:18:20` at once, six times. The newer commit also has other changes
to admission, routing and scheduling, so the difference is not that of the five above.

| | `16789e2` | `9154cf0` |
|---|---|---|
| CPU ms per request | 747, 713, 691, 665, 657, 658 | 675, 724, 562, 674, 553, 565 |
| In gateways | 78, 79, 76, 72, 74, 70 | 75, 80, 72, 75, 68, 68 |
| Refused, of 360 | None | 6, 12, 1, 0, 0, 0 |
| Late | None | 0, 16, 0, 0, 0, 0 |

The host's contention was highest in the first three runs.

One copy of `benchmarks.cold_steps --process-count 6 --round-count 1200` on each vCPU, with its prompt step moved to position 896:

| µs per pass | `16789e2` | `9154cf0` |
|---|---|---|
| One decode step at 1,260 | 374, 365, 336 | 335, 339, 310 |
| Four of those | 972, 967, 924 | 850, 861, 799 |
| 128 prompt rows | 3,341, 3,528, 3,409 | 3,557, 3,536, 2,913 |

So with every vCPU busy, a request's kernels alone take about 400 ms: 54 prompt steps of 3.4 ms, and 1,266 decode steps of 170 µs.

## What failed

| Design | Result |
|---|---|
| Non-temporal prefetch of keys and values | `full:55:25` on 32 vCPUs: 472, 460, 550 ms against 542, 499, 439. |
| Prefetching 4,000 to 6,000 cache lines of Python objects as a member wakes | Members -0.3% on `full` and +2.8% on `short`; one pair. |
| A gateway sleeps 15 ms between bursts of work | Gateways -19% on `full` with 40 models, which is 3% of the total. On `short`, 70% were on time. With 5 ms: -9%, and three times the latency. One pair each. |
| Huge pages for a gateway's heap | 6% cheaper than an instrumented co-op, whose members differed by 4% too. |
| Prompt steps of 256 rows | Members +0.7%; one pair. |
| Debian's interpreter, built with PGO | Members -1%, gateways -3 to -5%; one pair. |
| A batch interval of 160 ms instead of 120 | Members -8%, gateways -5%, in one pair. Slower streams put fewer tokens in the window, so this overstates it. It also holds KV a third longer. |

The first three are in experiments/request_cost/.

**Decoding one stream back to back,** so that its 7.8 MB of KV stays in L3, does not pay. An idle co-op does that: 1,155 + 211 tokens
on 6 blocks cost members 486, 498 and 750 ms on one core, and 592 to 630 on eight. Batched at 12/s with about 190 tokens, they cost 325. A cached step saves 30 µs
of arithmetic (37 against 66), and an unbatched hop costs about 300. Sending tokens from the last member to the first would remove only the
gateway's hop, so it was not built again.

## Wrong guesses

- That the overhead was per step. A function of 20 lines takes 15 to 60 µs in a process that has just woken, whatever the batch.
- That those were cache misses on Python's objects. Prefetching them changed nothing. Cold branch predictors, TLBs and native
  code remain as causes; the VM has no performance counters to tell.
- That the two machines had the same limits. The 32-vCPU one lacks AVX-512, and a prompt step at position 512 takes 1,430 µs there
  against 675. A request's 54 prompt steps and 1,266 decode steps of 85 µs take at least 185 ms on an otherwise idle core, before
  audits, and before the cores compete for memory.

## A second profile, on Zen 5

That 32-vCPU VM reads 336 GB/s, so bandwidth would allow 210 `full` requests/s. At `cf87353` and 70/s, with outputs capped at 250, a
request had 62 turns, 109 wake-ups of members and 84 of gateways. Its kernels took 144 ms, the rest of the members 100, gateways
52, and the store, coordinators and replicas 34. Python's work per step, which frames in columns would remove at best, was a fifth of
the members' time. A tag takes 0.7 µs in a loop, and about 2.2 µs there.

Three co-ops of 20 models, 260 members and 6 gateways ran at once, on one trace. CPU relative to the first, in three consecutive windows:

| Variant | `full`: members | Gateways | `short`: members | Gateways | Why it was not kept |
|---|---|---|---|---|---|
| A garbage collection threshold of 50,000 in every role | 0, -1, +1% | 0, -5, -3% | -1, -4, -3% | +1, -3, 0% | Gateways were unchanged, so that is the noise. |
| 256 jobs per holder instead of 128 | -5, -4, 0% | -7, -4, -7% | -1, 0, -6% | -3, +1, -5% | It leaves too little of the window of 400. |
| A minimum send window of 1 MiB | -4, -4, 0% | -3, -9, +2% | -2, -1, -4% | -2, -1, +1% | It is 0.4 s of a home link. |
| 3 gateways | +7, -1, +12% | -15, -22, -14% | -16, -10, -20% | -33, -33, -34% | It is the operator's choice; only 94% of `short` was on time. |

The load generator's reading of PSS took a whole core at 750 members, and is now limited to a fifth.

## Other shapes

`python -m benchmarks.shapes -- --standin-count 4 --members 30`: 64 streams, one gateway, 8 cores, one run.

| Shape | Requests/s | CPU ms: members | Gateway | Replicas |
|---|---|---|---|---|
| 1 + 1 | 1,173 | 1.3 | 0.8 | 0.2 |
| 24 + 4 | 708 | 3.0 | 1.1 | 0.2 |
| 4,000 + 15 | 16.4 | 398 | 20 | 19 |
| 200 + 1,000 | 3.6 | 661 | 94 | 22 |
| 1,155 + 211 | 13.7 | 240 | 25 | 6 |
| The same with a temperature; `top_p`; `top_k` | 13.6; 14.1; 12.1 | 262; 244; 294 | 25; 23; 27 | 9; 8; 11 |
| With stop strings; as chat text | 13.1; 14.6 | 257; 226 | 30; 26 | 8; 5 |
| With a repetition penalty | 6.7 | 289 | 57 | 146 |
| `small` models, whose KV cache is four times larger | 5.2 | 1,280 | 55 | 30 |

The penalty was the worst gap. Replicas selected its tokens in threads, which waited for the GIL after each NumPy call.
A small head now runs on the event loop, and unused adjustments are skipped. In three alternating runs, that took the rate from
7.6, 7.2 and 6.9/s to 10.4, 10.8 and 11.9, and the replicas from 103, 132 and 128 ms to 31, 28 and 25. A real model's head still
runs in a thread.

Not tried: one pass for a turn's decode steps and short prompts.

## The manual's figures before partitions

On 28 Zen 5 vCPUs at `db56c38`, one run of `full:46:600` was **sustained**: 99.64% on time, a first token p99 of 0.78 s, no check older than
6.6 s, and 34 GiB in all. A request cost 493 CPU ms, 91 of them in gateways. The targets of 100/s, 250 ms and 25 ms are **missed**.

A request then read 1.6 GB of float32 KV cache, and now reads 53% of that as [int16](../docs/kernels.md). That machine reads 336 GB/s, which would allow 210 requests/s with float32; the Zen 3 machine below, 72.
[The journal](request-cost.md) divides the cost, and times other shapes with `python -m benchmarks.shapes`.

Three alternating runs on 32 Zen 3 vCPUs, too short to show a rate that lasts:

| Phase | Measure | `1cf7ee6` | `9bdf26b` |
|---|---|---|---|
| `short:2000:10` | On time | 97.4, 98.0, 98.5% | 100, 100, 98.6% |
| Then `short:6000:15`; that rate is **missed** | On time/s | 2,558, 2,392, 2,377 | 2,716, 2,581, 3,190 |
| `full:60:25` with outputs capped at 250, at `7ead16b` | On time/s | 32, 29, 26 | 57, 52, 57 |
| | CPU ms per request | 952, 934, 1,133 | 644, 728, 722 |

Protocol 3, on 32 vCPUs: three alternating runs of `short:1000:15 short:5000:15 full:30:20`, with `--standin-count 16 --members 300 --gateways 8`
and no cheater. By the medians, a `short` request costs 19% more CPU than at `e11171c`, and a `full` one 46% more. Other tenants took up to 5 cores
during `short:5000:15`, so that phase is no clean comparison.

| Phase | Measure | `e11171c` | `7383372` |
|---|---|---|---|
| `short:1000:15` | On time | 100, 100, 100% | 100, 100, 100% |
| | CPU ms per request | 10.0, 11.5, 9.7 | 11.9, 12.6, 11.6 |
| `short:5000:15` | On time/s | 3,001, 1,587, 2,918 | 1,918, 1,708, 1,784 |
| `full:30:20` | On time | 99.7, 100, 99.8% | 100, 100, 100% |
| | CPU ms per request | 782, 760, 835 | 974, 1,154, 1,142 |
| | Of those, in the store | 80, 81, 77 | 178, 207, 190 |
| Whole run | Seconds waiting for the host's CPU | 5, 172, 4 | 32, 53, 88 |
