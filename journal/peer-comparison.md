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

**The share had a defect.** A job of one step ends at once, so under load the "running jobs" were only the waiting ones,
and a trace showed `small` batches of one or two jobs. A batch is now never divided below 4 jobs or 64 prompt tokens.
Three or four alternating runs of each floor on `small`:

| Floor, jobs | 16 streams, tokens/s | Requests/s: 32 open | 192 open |
|---|---|---|---|
| 1 | 977-1,055 | 331-362 | 411-449 |
| **4** (decode steps) | 1,021-1,247 | 372-407 | 456-515 |
| **8** (8-token prompts) | 792-1,042 | 336-374 | 505-530 |
| 32 | | 264-284 | 416-514 |

SmolLM2's 16 streams stayed at about 203 tokens/s with floors of 1, 6 and 8: fewer batches read less, but idle more members.

## Latency

An 8-token SmolLM2 prefill was just above the limit for running on the event loop, and the hand-over to a thread cost
1.2 ms per hop. It takes about as long as one token, so the limit now counts 8 tokens as one: 72-79 to 67-68 ms.

## One stream

One stream reads every weight once per token, one member at a time, and both systems do so in float32 at the speed of one
core's memory. SmolLM2's 540 MB at 20 GB/s is 37 tokens/s, which is not twice llama.cpp's 29. The ways around that:

| Idea | Result |
|---|---|
| 4 BLAS threads per member | 26 to 48 tokens/s, and 52 to 36 ms. See below. |
| Keep the weights in bfloat16, as they are published | At most 1.3 to 1.6 times as fast, and slower from 8 rows. See below. |
| Threads that block instead of spinning | No gain at this size; see model-kernels.md. |
| Threads for `small` | OpenBLAS gave no clear gain on matrices of this size: 122 against 109 tokens/s, within the noise. |

**Threads first looked like a win of 4x**: llama.cpp with 4 threads per server fell to 11 tokens/s. That was unfair. Its
idle servers' OpenMP threads spin and starve the next server, and with `GOMP_SPINCOUNT=10000` it reaches 57 tokens/s and
27 ms, ahead of the co-op. The benchmark now shortens the spin for both systems.

Threads on shared cores collapse under load. With 4 members of 4 threads on 6 cores, 16 streams gave 35 tokens/s; with 6
threads 3 tokens/s, and another such run was stopped after several minutes without finishing. So `max_cores` stays 1 by
default, and is for cores that a member has to itself. Choosing the thread count per step would need both weight
layouts in memory, because one thread on a single panel is half as fast at 4 to 8 rows.

### 16-bit weights

`experiments/kernels/bfloat16_weights.py`, in ms per pass over SmolLM2's layers, three runs. NumPy's OpenBLAS has no
bfloat16 product. **The wrong guess was that half the bytes would take half the time**: every kernel below is bound by
its arithmetic or its calls instead.

| Design | 1 row | 4 | 8 | 16 |
|---|---|---|---|---|
| **Float32 panels** | 29-39 | 29-32 | 37-42 | 61-75 |
| NumPy widens two panels at a time into the L2 cache | 39-53 | 46-49 | 53-60 | 81-93 |
| NumKong's bfloat16 product, with each row split into three bfloat16 terms | 25-27 | 41-46 | 71-75 | 122-132 |
| OpenVINO (oneDNN), one call per product | 38-46 | 41-47 | 82-98 | 98-115 |
| OpenVINO, all products in one graph | 22-24 | 21-25 | 59-67 | 71-80 |

- Three terms give a relative error of 7e-8. Two give 2.4e-6, which is above the drift bound.
- NumKong helps only single rows, so a member would hold both formats, in 1.5 times the memory. Norms could no longer
  be folded into its weights.
- OpenVINO's gain needs the whole block as its graph, which is a second copy of the mathematics, and a 185 MB dependency.
  It also keeps 16-bit weights only in a graph that it recognizes as a language model.
- ONNX Runtime's float32 product was slower than panels up to 16 rows (30 against 27 at one row, 57 against 35 at 8), and
  20% faster at 128, which tiles have since gained as well.

None reaches twice llama.cpp, so none was kept.

### The comparison flattered the co-op

llama.cpp's 16 streams had been measured with one thread per server only, on the assumption that its threads would
collapse as the co-op's do. They do not: it runs one batch on one server at a time, so its threads have the cores to
themselves. A scan of 2 to 6 threads on SmolLM2 gave 202, 294, 390, 450 and 389 tokens/s, and 28, 34, 54, 42 and 27 on one
stream; on `small`, 3 threads were best in two scans of three. The comparison now includes 4 and 3 threads.

## Requests/s against Petals

SmolLM2 met its target, at 7.4 times. `small` reached 10.8 times with 32 open requests, and 14.4 times with the better of
32 and 192 in a later, noisier run. At 454 requests/s a request cost 9.4 CPU ms: 6.1 in the six members, 1.8 in the gateway,
0.7 in the client, 0.7 in the replica and 0.1 in the coordinator. Twenty times Petals' 34 to 44 requests/s allows 6.8 to
8.7 ms on 6 fully busy cores. The members' arithmetic is about 1.5 ms of their 6.1 at the rate of a long prefill; the rest
was not divided further.

The trace later showed that 1.5 to 2.4 of the 6 cores were idle. Besides the small batches above, the single gateway was
saturated: 1.45 ms per request caps it near 600/s. The ledger's commit interval also releases closed-loop clients in waves,
so they need more open requests. With two gateways and 256 to 512 open requests, `small` went from 528-547 to 801-835
requests/s, at 5.8 to 6.1 CPU ms each; three gateways gave 675-794. That gain is the benchmark's configuration, not the code's.

## The first result

At commit 3aaa1e8, `small` seemed to meet its target, with 764 requests/s against 36, and SmolLM2 reached 12 times Petals.
**That did not hold on a quieter VM**, where Petals gains more than the co-op: `small` fell to 18 times, and the last two
sections bring it back to 22.
Against llama.cpp the co-op ran at 1.0 to 1.5
times its one-thread speed, and at 0.5 to 1.2 times its best. The one-thread ratios for 16 streams are below the earlier
1.6; the runs were hours apart under different load, and the two versions were not alternated here. The second gateway is
not the cause on SmolLM2: 186-252 tokens/s with two, and 200-227 with one, in alternation.

## One batch with threads

llama.cpp wins on 16 SmolLM2 streams by running one batch on several threads, so we tried the same: no limit on a batch's
share of the jobs, on 6 busy cores. With 3 threads per member that gave 183 to 206 tokens/s, and with 4 threads 77 to 96,
against 189 to 200 for the default (three measurements in one co-op each). Not kept.

## Eighteen times Petals on `small`

On the quieter VM, 26a9ba9 gave 1,031 requests/s against 60, or 17 times. The measurements below ran at 09fec9f on 6 cores,
with 6 members, 8 + 1 tokens and 256 open requests. Each run checked a sample of 40 answers.

### CPU time per request

Median and range of 15 runs of 5 s, with three gateways and the load generator's client, at 1,096 to 1,278 requests/s:

| Part | ms |
|---|---|
| Members: passes, of 58 tokens on average | 1.73 (1.50-1.90) |
| Members: tickets, receipts, TLS and the event loop | 0.87 (0.73-1.01) |
| Gateways | 1.14 (0.95-1.34) |
| Replica | 0.26 (0.21-0.31) |
| Client | 0.09 (0.08-0.12) |
| Coordinator | 0.04 (0.03-0.05) |
| **All processes** | 4.12 (3.50-4.72) |
| Idle cores, by the kernel's separate count | 0.98 (0.62-1.33) |

The matrix products alone take 0.85 to 1.2 ms per request, at 8 to 512 rows. The six passes in one process take 1.7 to 1.9 ms
at 64 tokens per batch, and 1.5 ms at 256.

**The wrong guess was that a request cost too much CPU.** Fully busy cores would serve about 1,460 requests/s, but a sixth of
their time is idle, and a quarter with two gateways. Requests wait at the audit lag bound of 400 jobs per member, of which
each of n gateways may use 400 / (n + 1). A job counts against it until every earlier check is resolved, which takes a
group commit (up to 100 ms), the replica's batch delay (30 ms) and the replay. On 4 cores, one gateway stayed at 600 to 612
requests/s from 128 to 320 open requests, with 29% of the time idle. With two, a request slept 1.7 times for 50 ms before it
had a route. Scheduling contributes too: in one sample, 5.2 of the 6 cores could have had a runnable process, and 4.7 did.

### Attempts

The VM's speed drifts by 20% or more within a minute, so both versions ran at the same time on two sets of 6 cores, and
swapped sets between pairs. The last four rows use three gateways and the load generator's client on both sides.

| Change by itself | Requests/s before | After | Gain | Kept |
|---|---|---|---|---|
| The load generator's client instead of aiohttp | 1,021, 1,056, 1,034 | 1,114, 1,098, 1,170 | 4 to 13% | Yes |
| Three gateways instead of two | 1,141, 1,124, 1,125 | 1,278, 1,218, 1,254 | 8 to 12% | Yes |
| `MIN_PIPELINED_PREFILL_TOKEN_COUNT` 128 | 1,178, 1,207, 1,269 | 1,199, 1,237, 1,276 | 1 to 2% | No |
| One attention call for new prompts of equal length | 1,170, 1,167, 1,139 | 1,207, 1,157, 1,198 | -1 to 5% | No |
| The replica's `BATCH_DELAY_S` 0.003 | 1,205, 1,219, 1,165 | 1,239, 1,312, 1,222 | 3 to 8% | No |
| `GROUP_COMMIT_INTERVAL_S` 0.05 | 1,188, 1,257, 1,096 | 1,390, 1,289, 1,123 | 2 to 17% | No |

- **The two kept gains are the benchmark's, not the co-op's.** aiohttp cost 0.37 ms per request instead of 0.09. On SmolLM2
  the two together gave 180 to 196 requests/s against 174 to 190, and 29 to 34 tokens/s on one stream against 28 to 41.
- Larger batches save the members 0.1 to 0.3 ms, but much of that becomes idle time.
- The two delays lower the cost of audits and of etcd in a large co-op (audit-cost.md, store-cost.md). Shorter ones were not
  measured there, so the defaults stay.
- Single runs showed no clear gain from 4 or 6 gateways, 128 to 320 open requests, a prefill floor of 256 tokens, members
  pinned to cores, or staggered commit ticks. A shorter retry interval for routes was not tried.

### The result

Six alternating runs of the whole comparison at 220a98a with the new driver, every answer checked. In the last three, a
co-op with all three constants changed ran at the same time on 6 other cores.

| System | Requests/s | Ratio of the medians |
|---|---|---|
| Petals | 69, 51, 60; 80, 57, 71 | |
| **Defaults** | 1,141, 1,159, 1,087; 1,198, 1,149, 1,143 | 17.8 (19.0; 16.1) |
| The three constants changed | 1,378, 1,247, 1,365 | 19.1, against Petals' last three |

Single pairs gave 15 to 23 times, so Petals' variation exceeds the gap. The limit is the audit's latency, not the hardware.

## Twenty-two times: the delay that I had not counted

The list of a check's delays above lacks one. Near the lag bound, a gateway still started a model's checks only every 62.5 ms.
Three co-ops ran at once on three sets of 6 cores, and rotated; each figure is the mean of three runs of 5 s.

| Change by itself, on top of those above it | Requests/s before | After | Gain | Kept |
|---|---|---|---|---|
| Waiting requests form a queue, whose head is retried every 5 ms instead of all every 50 ms | 1,212 | 1,243 | 3%, one pair | Yes |
| A waiting request starts its model's checks at once | 1,243, 1,181, 1,213, 1,237 | 1,317, 1,259, 1,306, 1,299 | 5 to 8% | Yes |
| The replica's delay is a tenth of the time since the block's last batch | 1,259, 1,306, 1,299 | 1,308, 1,258, 1,382 | -4 to 6% | Yes |
| `MIN_PIPELINED_PREFILL_TOKEN_COUNT` 128 | 1,066, 1,396, 1,349 | 1,175, 1,397, 1,425 | 0 to 10% | Yes |
| **All four** | 1,007, 1,171, 1,171 | 1,175, 1,397, 1,425 | 17 to 22% | |
| A waiting request also shortens the commit interval to 25 ms | 1,372, 1,294 | 1,403, 1,310 | 1 to 2% | No |
| The same, and so do 16 queued records | 1,403, 1,335 | 1,451, 1,364 | 2 to 3% | No |

**The wrong guess was the polling**, which gained least. The queue's use is that it knows when a request waits, so the
delays shrink only then, and a large co-op keeps its cheap batches. Idle time fell from about 1.0 ms per request to between 0.4 and
0.7. Faster commits recover another 0.1 ms, and are not worth more writes to etcd during an overload.

Six alternating runs of the whole comparison at 2c6d541, every answer checked:

| System | Requests/s |
|---|---|
| shardex | 1,333, 1,372, 1,215, 1,271, 1,328, 1,392 |
| Petals | 69.6, 66.2, 61.6, 56.6, 58.9, 61.6 |

The medians give 21.6 times. Two of the six pairs are below 20: 19.1 and 19.7.
