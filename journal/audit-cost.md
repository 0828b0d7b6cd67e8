# The CPU cost of audits

The targets are 1 ms per `short` request and 3 ms per `medium` one, on `tiny`. Up to "Six blocks", the model has 4 blocks
and the co-op 16 members, 3 gateways and `--replica-budget 0.005`, so a request has 0.48 checks. Other work ran on the
same machine throughout.

## Measuring 3% of a total

| Method | `short`, ms | `medium`, ms |
|---|---|---|
| Alternate runs with and without draws | 0.64, 0.99, 1.57 | 4.4, 17.2, 0.2 |
| Both co-ops at once, on the same cores | 1.14, 0.86, 1.21 | 2.4, 8.7, 5.2 |
| The same with one trace for both, at later commits (`--method difference`) | 0.45 to 1.56 in 6 samples | -8.6 to 10.6 in 16 samples |
| Checks shifted into a period of their own (`--method shifted`) | 1.61, 1.45 | 5.33, 5.99 |

I expected equal traces to remove the noise. They did not: how the steps of concurrent streams fall into batches moves a
`medium` total of 130 ms by 5%, and a standard error of 0.3 ms would take 400 samples.

The shifted method delays every check, and every update of the lag windows, by one period. The checks then run on their
real schedule in an otherwise idle co-op, while a second co-op serves load on the same cores and evicts the caches. It
overstates the cost: on `short` at one commit it gave 1.14 ms, where the difference gave 0.76 ± 0.17. Every wake-up and
ledger commit is charged to the checks, although under load requests share them. Raising the draw rate and dividing was
rejected, because that makes batches larger and so understates the cost.

## What the cost is

With warm caches a `short` screen takes about 0.45 ms: replay 0.2, signature and verification 0.1, comparison 0.05 and
two calls. In the co-op it took 3 ms. The profiles were flat, as in journal/batching.md: each process woke up for one
check and found nothing in its caches, and each screen forced a ledger commit.

Two samples each, by the shifted method, in this order.

| Change | `short`, ms | `medium`, ms |
|---|---|---|
| Release 0.1.0: checks start on a 125 ms tick | 1.53 | 5.66 |
| One batch per model and second, or sooner at a third of the lag share | 1.34 | 3.90 |
| + nested ticks from 2 s, which all gateways share; undrawn screens ride the next ledger batch | 1.14 | 3.22 |
| + a replay without page faults (journal/model-kernels.md); four samples | 0.94 | 2.74 |

The final code (25432b7) measured 1.07 ± 0.06 and 3.49 ± 0.26 in six samples, and 0.94 ± 0.09 on `short` by the
difference. So `medium` still misses its target, and `short` has no margin. I did not find out whether the rise from
the last row is the machine's other load or a later commit. The rows were not measured alternately, and the third
combines two changes.

Before that, the 125 ms tick had saved 0.17 and 0.26 ms on `short` at 200/s. Deferring the commit of screens and raising
glibc's thresholds had each seemed to save nothing, in one run of the noisy method. Both conclusions were wrong.

The first version gained little on `short`, because the lag bound started its batches about every 0.4 s, on a different
tick at each gateway. Nested ticks make the gateways meet at the same screeners.

The delay has a price. A cheater serves up to 2 s longer, within the same lag bound. A member that crashes together with
a neighbour has 2 s of drawn jobs whose tensors are lost, not 125 ms.

## Not done at that time

| Idea | Why not |
|---|---|
| One screener for a whole batch | It breaks P4. A burst of 80 skips falls into one or two batches, so colluders pass it with probability 1/3 or 1/9. |
| The screener compares the outputs | It could answer "equal" without computing, and only its own draw would catch that. |
| The screener fetches the input from the member | Any member would then connect to any other, and a handshake costs 6 ms. It saves one of four transfers. |
| The gateway signs screens as their witness | It saves an estimated 0.08 ms per request, but a conviction would rest on the gateway's word. |
| A bound on the score that needs no median | The whole comparison is 0.15 ms per `medium` request. It would be a second metric to keep sound. |
| Screen 10% instead of 12% | It saves a sixth, and P4 would hold at 99.5% instead of 99.8%. |

## The replica

In replica mode the replica spent 0.7 ms per `short` request, for 0.2 ms of arithmetic. The figures are CPU µs per job in
`JudgeQueue` alone: medians of 40 alternating rounds, each with 6 cold blocks and 5 calls per block, 5 ms apart.

| | In a thread | In one of 4 threads | On the event loop |
|---|---|---|---|
| Start at the first call | 1,029 | | 682 |
| Wait 30 ms for the other gateways | 631 | 1,997 | 527 |

Small batches make many short NumPy calls, each of which releases the GIL, so more threads tripled their cost. Verifying
the signature only before a conviction saves another 60 to 90 µs per job. The digests are still verified first, because
verdicts are cached by receipt: a wrong tensor could otherwise leave a mismatch in the cache for an honest job.

## Six blocks

Stand-ins have 6 blocks on average, so the figures above were for the cheapest one. From here on the model has 6 blocks
and the co-op 24 members, on 8 cores of a machine whose load average was 35 to 65.

### The measurement

The shifted method took its control from another period and another trace, so the host's drift entered every sample.
Now a control co-op serves the same trace in the same period, and a second pair evicts the caches. That gives a sample
every period instead of every other one, and doubles the load on the cores. The settler's child process had been left out
of the total; it is counted now. At commit 222dc2b, one run each:

| Control | `short`, ms | `medium`, ms |
|---|---|---|
| Another period; 4 samples | 0.99 ± 0.07 | 2.85 ± 0.48 |
| The same period; 6 samples | 1.00 ± 0.02 | 3.11 ± 0.08 |

I expected 1.5 times the figures for 4 blocks, and got about the same. I did not repeat 4 blocks on this host, so I do not
know how much of that is the host. The error of 0.08 was also luck: later `medium` samples had a deviation of 0.4 to 0.9.
A period has only about 170 checks, of lognormal length. `--source` alternates versions period by period, because the
same commit moved from 1.00 to 1.19 within an hour.

### Where the time went

µs per request in a period of checks, at 222dc2b, from timers around each function. The controls' share is subtracted.

| | `short` | `medium` |
|---|---|---|
| Replay and sampling | 290 | 1,160 |
| TLS, framing and sockets, both roles | 220 | 770 |
| Comparison | 65 | 170 |
| Signing and verifying the screen | 95 | 110 |
| Hashing | 40 | 100 |

The rest is the event loop, the ledger and the replica. A `short` replay took 380 µs there, and 120 with warm caches.

### Each change

Cumulative, with all five versions alternating in one run; 4 samples each. Only the batches' gain clearly exceeds the
noise, so the last column has the timers' figures.

| Change | `short`, ms | `medium`, ms | By itself |
|---|---|---|---|
| 222dc2b | 1.01 ± 0.03 | 3.37 ± 0.30 | |
| A job keeps its tensors joined after signing | 1.07 ± 0.01 | 3.20 ± 0.16 | `medium`: a fetch's join 49 to 8 µs; a release 42 to 14 µs per job, which helps undrawn jobs too, but part of that moves to the signing |
| + a bound in place of the scores; the gateway hashes the input once | 0.97 ± 0.04 | 3.16 ± 0.18 | A warm comparison 28 to 16 µs (`short`) and 123 to 60 (`medium`); a hash is 19 µs |
| + batches every 4 s, or from 40% of the lag share | 0.89 ± 0.03 | 2.62 ± 0.13 | 0.08 and 0.5 ms; 0.3 on `medium` if the next row counts as a repeat |
| + the gateway sends its screens together, after 20 ms (not kept) | 0.88 ± 0.03 | 2.94 ± 0.12 | none |

The bound is not a second metric: it only accepts what the scores would accept, and tests compare the two decisions.

I meant to stop there, with the rate at 12%. But the host slowed down, and the same code missed both targets. So the rate
went to 10%. The final runs alternate three versions, with 4 samples of each in a run:

| Version | `short`, three runs | All 12 samples | `medium`, three runs | All 12 samples |
|---|---|---|---|---|
| 222dc2b | 1.19, 1.17, 1.04 | 1.13 ± 0.03 | 3.96, 3.77, 3.01 | 3.58 ± 0.27 |
| 0f1972c: the changes above | 1.07, 1.06, 0.90 | 1.01 ± 0.03 | 3.57, 3.15, 3.04 | 3.25 ± 0.11 |
| da491eb: + 10% checked | 0.90, 0.81, 0.78 | 0.83 ± 0.02 | 3.29, 2.71, 2.72 | 2.91 ± 0.12 |

So the code saves about 10%, and the rate another 11 to 18%. `short` is under its target in every run. **`medium` has no
margin**: its mean is within one standard error of the target, and one run of three missed it.

Two other runs went wrong. One ended on a 503, "member does not answer", in a version that the output does not name.
In the other, three late versions all measured 1.16 to 1.34 on `short`, the one with 10% included, and 4.5 to 9.7 on
`medium`, with samples up to 37 ms and controls up to three times their usual cost. My own tests shared the cores for
about its first minute; I did not find the cause of the rest.

The prices:

- With the worst lag and a third of the screeners colluding, P4 holds at 99.5% instead of 99.8%. The simulation of
  100,000 such cheaters gives 99.70% instead of 99.91%.
- On running co-ops, 337 of 337 cheaters were still convicted in time, but after a median of 319 jobs instead of 240, at
  most 1,725 instead of 1,003, and 18.2 skips each instead of 14.6.
- A cheater serves up to 4 s after a drawn job instead of 2 s, within the same lag bound. A member that crashes together
  with a neighbour loses the tensors of twice as many drawn jobs.
- A busy member reaches its lag bound sooner, and the next holder then takes its jobs. I did not measure peak throughput.

### Without gain

experiments/audit_cost/ has the first two.

| Idea | Result |
|---|---|
| Also gather screens for 20 ms at the screener, and results for 10 ms at the gateway | 1.04 ± 0.01 and 3.37 ± 0.25, against 1.00 and 3.11 in the run before. **The wrong guess was that cold code dominates.** A `short` batch has about two screens per screener and gateway, mostly for different blocks, so little is reused. |
| Allocate a frame's receive buffer once | `perf` put `realloc` and its page faults at 0.12 ms per `medium` request. The only comparison fell into the disturbed run, where it was no better. |
| Replay in passes of 128 or 64 rows, to fit the L2 cache | 1,130 and 1,175 µs per cold `medium` job, against 1,129 |
| Replay three jobs in one pass | 10% of a warm `short` replay, and nothing on `medium`; not built |
| Encode a call's body once | At most 0.06 ms per `medium` request by `perf`. An encoding error would then drop the other messages of its frame; not built. |
| Batches every 8 s | Not measured. Periods of 8 s cannot show it, and it doubles the second price again. |
