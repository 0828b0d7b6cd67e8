# Keeping the peak under a 3x overload

**Partly superseded** by [cost-model](cost-model.md).

## Problem

At three times the peak for 30 s, 76 to 86% of the peak stayed on time, against a target of 90%. Members cost up to 0.8 ms
more per request than at the peak, and nobody knew why. On `medium`, many admitted requests were late.

Unless stated, figures are from 16 cores of a busy VM: 20 `tiny` models, 375 members, 6 gateways and etcd, with the load
generator on the same cores. The host's speed moved by 40% within an hour. So most settings were compared inside one
co-op, whose processes read them from a shared file that changed every 6 s; the first 2 s of each turn were discarded.

## The bound

Let a served request cost `c` and a refused one `r`, the load generator included. At three times the peak, the cores then
allow `(c - 3r) / (c - r)` of it. 90% needs `r` below `c / 21`.

| | `c`, ms | `r`: client + gateway, ms | Bound |
|---|---|---|---|
| aiohttp client, one process per 700 requests/s | 6.6 | 0.5 + 0.15 | 78% |
| httptools client, 32 cores | 5.9 to 6.2 | 0.2 + 0.12 to 0.17 | 87 to 89% |
| The same without the client's share | 5.6 to 6.0 | 0.12 to 0.17 | 94 to 96% |

The gateway's `r` is the difference between its CPU under overload and at the peak, which smaller or larger batches also move.

## The load generator was most of the loss

This gain is in the measurement, not in the co-op. One run each of `short:1600+6600+1600:3+30+7`:

| Client | CPU ms per offered request | On time/s in the overload |
|---|---|---|
| aiohttp, 10 processes | 0.53 | 1,584 |
| A pool around httptools, 10 processes | 0.31 | 1,933 |
| The same, 4 processes | 0.21 | 2,202 |

Fewer processes wake with warmer caches. One process per 2,000 requests/s was too few for `medium`, whose requests were
sent up to 0.9 s late, so the count now follows the messages per second.

The old method also overstated the peak: a phase of 12 s counts the second of requests that is queued at its end. The peak
is now measured over 30 s, like the overload.

## Why members cost more

Counters in every process showed it. Just below saturation a request caused 1.3 batches, of 17 steps. In overload it caused
1.9 to 2.5, of 10 to 12. The gateways admitted until their event loops were 75 ms late. Jobs then waited in the gateways
while they counted against their members' job limit and lag bound, so new requests went to further holders, and each of those
woke for fewer steps. A longer queue made batches smaller; the guess in journal/batching.md was the opposite.

| Setting, at 7,200 to 7,800 offered/s | Admitted/s against the default of the same run | Batches per request |
|---|---|---|
| A fixed limit of 200; of 280 | -1%; +4% | 1.4; 1.5 |
| 400 jobs per holder instead of 192 | -3% | 2.1; the lag bound takes over |
| Loop delay of 40 ms; of 20 ms | -1%; +2% | 1.7; 1.5 |
| Batches wait for 64 steps instead of 24; for 128 | +1%; +4% | 2.3; 2.2, against 2.5 |
| Wait of 120 ms and 48 steps | +4% | 1.5 |
| Loop delay of 20 ms, wait of 100 ms and 40 steps; and 64 steps | +7%, and +3% in another run; +8% | 1.1, 1.3; 1.1 |

No single change is outside the noise. The last combination is in use, but only while over a quarter of the requests are
refused, because below that a queue absorbs bursts. On 32 cores with 750 members at 13,000 offered/s, in six or seven turns each:

| Setting | Admitted/s, mean (range) | Batches per request | Mean step, ms |
|---|---|---|---|
| Without it | 3,852 (3,676 to 4,260) | 2.8 | 130 |
| With a loop delay of 40 ms | 4,412 (3,256 to 5,126) | 1.9 | 120 |
| As built | 4,556 (3,493 to 5,543) | 1.6 | 110 |

Three alternating runs of the two commits on another VM were of no use: its host took 3 to 15 of the 32 cores in nearly every phase.

The first version let every request wait 100 ms (experiments/chain). On `medium:650:30` it made 1,578 and 1,187 requests late,
against 747 and 215 without it. Only requests of at most 8 output tokens now ask for the longer wait.

## Long streams

On `medium`, 20 to 32% of all steps took over 200 ms while the median looked healthy. They were presumably the popular
models' steps. Treating an eighth of delayed steps as congestion of the whole gateway cut that to 6%, and the throughput
by a fifth. Refusing only the model whose streams are delayed does better. `medium:750:40`, alternating:

| | On time/s | Late |
|---|---|---|
| Before | 361, 282, 323 | 1,048, 2,032, 1,399 |
| A delayed model is refused | 400, 416, 378 | 237, 140, 153 |

The rule applies from 48 running requests of the model at one gateway, so that a slow member cannot close a model. With 12
gateways that floor is twice as many requests, and `medium:600:25` on 32 cores still made 8 to 15% of the admitted requests
late. On 16 cores, three phases each of `medium:750:25` with floors of 48, 12 and 4 made 77 to 132, 5 to 81 and 40 to 99 requests late,
and kept 342 to 417, 310 to 387 and 303 to 387/s on time. So the floor stays; a lower one was not tried on 32 cores.

## Not built

A refusal passes through aiohttp's parser, router and response writer, and a socket read and write. In a gateway's profile
under overload, no function of ours on that path has 1%. A cheaper refusal would need a second HTTP server in front of the first.

## Recovery

A mean over the 7 s after an overload (91.4, 99.7 and 97.6% on time at fd84bcc) could not show when recovery ended. The benchmark now reports
the last second below 99%. In nine overloads from 8ea7f7d to 2978a4d, that was the first second or none. The 91.4% did not recur, and its cause is unknown.
The share of the peak was 81% in the worst run, at 1eb414b.
