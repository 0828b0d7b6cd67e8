# The CPU cost of audits

The targets are 1 ms per `short` request and 3 ms per `medium` one, on `tiny` with 4 blocks. The co-op has 16 members,
3 gateways and `--replica-budget 0.005`, so a request has 0.48 checks. Other work ran on the same machine throughout.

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

## Not done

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
