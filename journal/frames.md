# Frames in columns

## Problem

Outside its kernels, a member took 85 CPU ms per `full` request at 066d9f5. A prototype with batches in columns took 23
(`full-size.md`). The question was how much of that the product could get while keeping routes per stream, speculation, prefixes,
resumption and the behaviors' hooks.

## Method

Local figures are from `benchmarks/inference.py --steady`, with `perf` dividing the samples by address. "Other" is everything but
kernels, cryptography and the operating system. Other programs kept the 32-vCPU VM at a load of 25 to 70, which changed the cost of the same
Python by a factor of two within minutes. So the **paired** runs have the old and the new co-op at once, on the same 4 cores and the same trace, each with
2 `tiny` models, one holder per block and pacing forced to 120 ms. The two gateways, whose code was equal, then agree within 2%. Compare only within a row.

## Each change by itself

| Change | Run | CPU ms per `full` request, before | After |
|---|---|---|---|
| Columns on the wire, taken apart into step objects; one range check per frame; no hooks for honest members; whole prompts per pass; hop times | 12 models, 140 members, 8/s, one after the other | Members' other: 109 | 107 |
| A regular frame stays in columns, except at the first member | Paired, 5/s | Members' other: 44.7 | 41.4 |
| The files of private spool segments are reused | Paired, 6/s | Members' system: 11.5; hashing and spooling, by the hop times: 21.1 | 9.5; 17.8 |
| The scheduler forms the batches, so the first member's frames stay in columns too | Paired, 6/s | Members' other: 24.8 | 22.8 |

Two later changes were not measured alone: one range check per relayed frame, and cheap prompts in the tokens' frame.

## All changes together

These are dd90eef, and dd90eef with every change except the scheduler's batches, so the KV cache is float32. Three alternating runs on a 32-vCPU VM had
12 `tiny` models, 288 members and 2 gateways on 16 cores, while three large-block benchmarks ran on the others. That was a mistake: they shared the memory bus, and the old build's
runs differ by a third. The gain on `full` is inside that noise.

| | Before | After |
|---|---|---|
| `full` at 20/s: members, CPU ms | 575, 470, 640 | 493, 530, 542 |
| Gateways | 74, 59, 82 | 66, 71, 74 |
| On time, % | 92.7, 100, 88.3 | 98.8, 96.8, 98.5 |
| `short` at 500/s: members, CPU ms | 5.86, 5.53, 5.69 | 5.18, 5.31, 5.53 |
| Gateways | 3.09, 3.04, 3.16 | 2.89, 3.06, 3.23 |
| Idle member, PSS in MiB | 20.3, 20.6, 20.7 | 20.1, 20.8, 20.6 |

The large block was a generated bfloat16 model of 145 million parameters on 4 members, under `benchmarks.peers.compare` and `benchmarks.mixed_lengths`.

| | Before | After |
|---|---|---|
| That VM, 1 thread each: one stream, tokens/s | 44, 52, 44 | 47, 47, 41 |
| 16 streams | 292, 414, 373 | 377, 273, 249 |
| 16 streams, 6 threads, lockstep; pipelined | 244, 324, 280; 277, 348, 298 | 271, 293, 250; 307, 278, 278 |
| p99 token gap beside prompts of 4,000 tokens, ms | 104, 90, 126 | 106, 125, 130 |
| Five alternating runs on 4 cores of another VM, 1 thread each: one stream, tokens/s | 73 to 79 | 74 to 82 |
| 16 streams | 494 to 574 | 564 to 598 |

The first VM's medians were lower after the change, but followed the host's load, so the last two rows were run to decide. Lockstep batching gained
nothing at this size. It stays, because it gained half at 1.7 billion parameters (`shared-machine-batches.md`), which was not run again.

## The wrong guess: the layout was the cost

The first change gained nothing. MessagePack already decoded a list of steps in C, and slicing columns in Python costs as much.
Two profiles of that commit, with 141 and 50 passes per request, show where the time outside the kernels went instead:

| Passes per request | Rows per decode pass | Members outside their kernels, ms |
|---|---|---|
| 141 (12 models on 140 members) | 9 | 175 |
| 50 (3 models on 30 members) | 26 | 96 |

That is 0.85 ms per pass, and 53 ms per request for rows and bytes. The pass's share was spread evenly, at about 10 µs for each of
60 functions, which is many times their cost in a loop. A member's own kernel reads the KV caches through the processor's caches, and other
processes run between its frames, so every function and object is cold. **The cost follows the number of passes first, and then the number of
functions and objects that a pass touches.** With 20 passes per request, the members' other time was 28 ms beside 63 ms of kernels. The prototype's 23 ms
had 38 turns, so its pass is still about half as expensive. Filling few chains and sending few frames is the scheduler's job, and worth more than anything here.

A regular frame therefore skips the step objects, the jobs' queues, the outbox and one event loop iteration: about 26 functions. Any other
frame takes the general path, and so does every frame at a member with a behavior. `tests/member/test_regular_frames.py` holds the two equal.

## Who forms the batches

| Paired, one run each | The first member waits | The scheduler waits |
|---|---|---|
| `full` at 6/s: members; gateway, CPU ms | 114; 35 | 112; 37 |
| First token p50; p99, ms | 145; 337 | 58; 277 |
| `short` at 120/s: members; gateway, CPU ms | 2.27; 2.81 | 2.31; 2.77 |
| First token p50; p99, ms | 51; 150 | 52; 164 |

The CPU time is equal. The scheduler was chosen, because it can send a long prompt at once while tokens wait, and a waiting member also
delays pings and fetches. That run's scheduler was a timer of 15 lines (`experiments/chain/scheduler_timer.patch`). In it, `short` had 1.8 passes per request
instead of 1.0, because prompts and tokens left the gateway in separate frames. A cheap prompt now shares the tokens' frame from the first edge on.

## One hop cost instead of size thresholds

The batcher divided batches only above a million parameters per block, or at a fixed cost below that, and had two limits for prompt passes. It now asks whether a
part is worth a hop, `HOP_COST`: about 0.6 ms of arithmetic, the order of the fixed cost above. It is a constant, not measured per member.

Members also forward a prompt's slices at once, and join whatever has arrived, where they used to complete steps of 128 positions.
That first broke the bound of `tests/member/test_batcher_chain.py`, which simulates SmolLM2-135M. Over ten arrival phases:

| p99 token gap beside a long prompt, over the gap alone | 1 stream | 3 streams | End of the prompt with 3 streams, s |
|---|---|---|---|
| Steps of 128 positions | 1.52 to 1.73 | 0.91 to 1.20 | 5.6 to 6.1 |
| Slices forwarded at once (one phase) | 2.41 | 1.91 | 5.6 |
| + only complete prompts join another's pass | 1.79 to 2.05 | 0.98 to 1.45 | 5.3 to 5.6 |
| + a stream's first token is expected later, by its prompt's time | 1.54 to 1.87 | 0.89 to 1.21 | 5.3 to 5.7 |

Only a stream's first gap is longer than before: its token is overdue, so each member is in a slice when it arrives.

## Decided against

- **Slot numbers.** A step names its job by the 16-byte ticket ID. A reused slot would let a late frame fail another job, to save 14 of about 400 bytes.
- **A new spool format.** A record of version 1 is a list of extents and then their bytes, which two matrices already are.
- **One commitment per frame.** The prototype gained nothing from it, and it would tie together streams whose routes diverge.

## What remains

In the run with 20 passes, members took 116 ms per request: kernels 63, other 28, the operating system 13, hashing 4 and TLS 2, before the files were reused. Of the system's time, 3 ms
zeroed huge pages for KV caches. An idle member's timers take about 0.5 ms per second.

On 754 members across VMs, 11% of the samples of running members were in the two calls of `time.thread_time` around a pass. The call takes 0.5 µs, so those
members were probably waiting: reading that clock lets Linux end an expired time slice, just before the frame would leave. Reading it after the frame is sent
would avoid that delay, but changes what `compute_s` includes. That was not tried. The gateways spent 14.5% of their samples on frames, and 3% on commitments.

A paced chain stores and forwards a long prompt whole, as it did before. Over a home link that is 0.13 s per hop for a mean `tiny` prompt. Pieces
sized by the link's rate would overlap those times, and cost more passes. That was not built.
