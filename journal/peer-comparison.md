# Against llama.cpp RPC and Petals

The targets were twice llama.cpp's speed on 8-token latency, one stream and 16 streams, and 20 times (`small`) and 5 times
(SmolLM2) Petals' requests/s. Everything ran on the same 6 cores of a VM whose other 26 cores were busy.

## One batch travels down the chain

The first 16-stream run on SmolLM2 gave 206 tokens/s with 4 members, and one process that runs all four blocks in turn
gives 190. Continuous batching was the cause: the slowest member merges whatever is waiting, so after a few steps all the
streams form one batch, and all members but one are idle. llama.cpp's RPC split has the same shape.

A member now limits a batch to its running jobs divided by the chain's length. One run each:

| Limit | `small`: 16 streams, tokens/s | Requests/s | SmolLM2: 16 streams | Requests/s |
|---|---|---|---|---|
| None | 965 | 357 | 206 | 49 |
| Twice the share | 1,698 | 560 | | |
| **The share** | 1,894 | 575 | 279 | 92 |

SmolLM2 gains less because four members now read 540 MB four times per 16 tokens, which is 38 GB/s. Six threads that only
multiply reached 43 GB/s on these cores. Blocks below a million parameters are exempt: their hop costs as much as their
pass, and many of them share a core.

## One stream

One stream reads every weight once per token, one member at a time, and both systems do so in float32 at the speed of one
core's memory. SmolLM2's 540 MB at 20 GB/s is 37 tokens/s, which is not twice llama.cpp's 29. The ways around that:

| Idea | Result |
|---|---|
| 4 BLAS threads per member | 26 to 48 tokens/s, and 52 to 36 ms. See below. |
| Keep bfloat16 weights and widen them in the cache | Not built. NumPy has no mixed product, so widening is a separate pass; the estimate was 0.22 ns per weight, against 0.20 now. |
| Threads for `small` | OpenBLAS gave no clear gain on matrices of this size: 122 against 109 tokens/s, within the noise. |

**Threads first looked like a win of 4x**: llama.cpp with 4 threads per server fell to 11 tokens/s. That was unfair. Its
idle servers' OpenMP threads spin and starve the next server, and with `GOMP_SPINCOUNT=10000` it reaches 57 tokens/s and
27 ms, ahead of the co-op. The benchmark now shortens the spin for both systems.

Threads on shared cores collapse under load. With 4 members of 4 threads on 6 cores, 16 streams gave 35 tokens/s; with 6
threads 3 tokens/s, and another such run was stopped after several minutes without finishing. So `max_cores` stays 1 by
default, and is for cores that a member has to itself. Choosing the thread count per step would need both weight
layouts in memory, because one thread on a single panel is half as fast at 4 to 8 rows.

## Requests/s against Petals

SmolLM2 met its target, at 7.4 times. `small` reached 10.8 times with 32 open requests, and 14.4 times with the better of
32 and 192 in a later, noisier run. At 454 requests/s a request cost 9.4 CPU ms: 6.1 in the six members, 1.8 in the gateway,
0.7 in the client, 0.7 in the replica and 0.1 in the coordinator. Twenty times Petals' 34 to 44 requests/s allows 6.8 to
8.7 ms on 6 fully busy cores. The members' arithmetic is about 1.5 ms of their 6.1 at the rate of a long prefill; the rest
was not divided further.
