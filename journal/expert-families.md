# gpt-oss, GLM-4.5-Air, GGUF files and the speed of experts

The models that suit CPUs best have 3 to 13 billion active parameters, and most could not be published. No trained mixture of experts
was available, so everything here ran on generated weights, except for the GGUF files of SmolLM2-135M.

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Dense layers among experts | The manifest lists them. For the routing digests, such a layer runs the first experts, by a margin that is no tie. So neither the wire nor `audit/routing.py` changed. | Digests only for routed layers: every offset of an edge would depend on the list. |
| MXFP4 in a block's file | OpenAI's own tensors, so that transformers reads what `fetch` writes. | One matrix per expert: `fetch` would convert back. |
| gpt-oss with bfloat16 experts | Refused. | Those tensors are transposed, so `--quantize` would have skipped most of the model. |
| Sinks in the kernels | The running softmax starts with the sink as its maximum and 1 as its sum. | |
| Sinks in the judge | A key without error. The test of stability ignored an equal shift of all scores, which beside a sink is a threshold. | |
| GLM's near ties | The judge searches the sigmoid plus its offset, which is what selects. | The logits do not order the experts. |
| GGUF weights | Read in place, row by row. Types without a kernel become Q8_0. | A converted copy doubles the disk space. Kernels for K-quants were not built. |
| `tekken.json` | Translated here, with a template for version 11. | mistral-common needs NumPy below 2.4 on Python 3.11. |

The manifests of the seven generated families of `tests/model/checkpoints.py`, plain and in Q4, were byte for byte the same before and after the new families.

## Checks against other programs

- llama.cpp's converter, from llama-cpp-python 0.3.38, wrote SmolLM2-135M and generated Llama 3, Qwen3, Qwen3-MoE, gpt-oss and GLM checkpoints.
  Every tensor and the architecture equalled the original's. It refused the generated Qwen2's tokenizer, so only the tests' own writer covers that family.
- The vocabularies of GPT-2, Llama 3 and Qwen2 gave llama.cpp's tokens for all 47 of its test strings, and SmolLM2's gave the original's for 100,000 characters. No real vocabulary of
  `gpt-4o`, `glm4` or `tekken` in a GGUF file was available.
- With mistral-common's `tekken_240911.json` relabelled as version 11, 300 random conversations with tools had mistral-common's tokens.

## Dividing the layers

Qwen3-30B-A3B's eight blocks get 6, 7, 7, 7, 7, 6, 6 and 2 layers. That looks uneven, but its output head takes as long as 5.5 layers, and is only half as large as one.

| Layers | The largest block's share of the bytes | The slowest block's share of the time |
|---|---|---|
| 7, 7, 7, 7, 7, 6, 6, 1, by time alone | 15.3% | 13.1% |
| **6, 7, 7, 7, 7, 6, 6, 2** | 14.3% | 14.0% |
| 6, 7, 7, 7, 6, 6, 6, 3 | 14.3% | 15.8% |
| 6 each | 13.3% | 21.5% |

An exhaustive search found no division with a smaller maximum of the two shares, for 4 to 8 blocks of nine published configurations. Those were Qwen3-30B-A3B, also in FP8, Qwen3-Next, two sizes each of Qwen3.5 and gpt-oss,
GLM-4.5-Air and Llama 3.3 70B. Time is counted in multiplications, not measured.

## Honest members

`benchmarks.tolerance.honest` at `d25bb0b8`, with the options of the [manual's](../docs/tolerance.md) other mixtures of experts, and nine members per input. The models come from
`tests.model.checkpoints.write_standin_like`, and have one layer of experts per block. The run cached the reference's widened weights, which changes no result.

| | Comparisons | Convicted | Unverified: `zero_update`; `amplification`; others | Largest natural score |
|---|---|---|---|---|
| gpt-oss | 1,031,427 | 0 | 1,208; 0; 0 | 1.1e-4 |
| GLM | 1,031,427 | 0 | 3,240; 1,565; 0 | 8.3e-5 |

Mistral Small 3 ran at `de4456cf`, with eleven members per input and `--seed-count 3`. Its model is a multimodal checkpoint whose heads are wider than its state. None of 1,031,514 comparisons convicted; 3,015 were
unverified, all of `zero_update`.

After the kernels took over the routing digests, GLM had 206,404 more comparisons at `f25e2e41`, without a conviction.

In 30,051 comparisons each of gpt-oss and GLM, the router had an exact tie at every position. No input needed more than one noisy run. The directed searches of
[framing-searches.md](framing-searches.md) are written for Llama, and were not repeated against sinks or clamps.

`benchmarks.tolerance.experts FAMILY --request-count 10` at `c279d741`, with 4 layers per block and 1,366 positions:

| | Honest jobs; with a flip; convicted or undecided | Honest spans; suspended | One expert fewer: convicted; smallest score |
|---|---|---|---|
| gpt-oss, 4 of 32 | 40; 7; 0 | 20; 0 | 8 of 8; 0.085 |
| GLM, 8 of 128 | 40; 5; 0 | 20; 0 | 8 of 8; 0.039 |

The first generated gpt-oss had biases as large as its signals, so one router's nearest "tie" was 0.33 apart, and the judge rightly convicted the test's honest swap.

## Speed

`benchmarks.experts SHAPE --layer-count 6` at `c279d741`, in tokens/s, as shardex / llama.cpp. The 3 cores were threads of a busy 2.8 GHz Xeon, each with about
90 GFLOP/s. Both engines skip the last layer's experts for a prompt, and shardex also skips its attention. llama.cpp is a native build from llama-cpp-python 0.3.38.

| Shape | The host's load | 1 stream | Its limit | 16 streams | Prompt of 512 |
|---|---|---|---|---|---|
| Qwen3-30B-A3B | 73 to 88 | 83 / 64 | 140 | 178 / 110 | 418 / 174 |
| | | 69 / 56 | 136 | 161 / 102 | 358 / 159 |
| | | 86 / 62 | 180 | 181 / 104 | 430 / 193 |
| | 25 | 85 / 65 | 158 | 194 / 113 | 444 / 184 |
| | | 87 / 62 | 131 | 204 / 107 | 429 / 198 |
| | | 89 / 50 | 137 | 183 / 96 | 413 / 184 |
| gpt-oss-20b | 32 to 73 | 35 / 24 | 52 | 92 / 36 | 168 / 52 |
| | | 35 / 25 | 32, a disturbed run | 88 / 37 | 178 / 58 |
| | 26 to 33 | 40 / 23 | 53 | 107 / 35 | 180 / 59 |
| | | 43 / 22 | 64 | 100 / 35 | 194 / 61 |
| | | 41 / 22 | 58 | 113 / 37 | 223 / 59 |

Before the first change below, two runs with 4 layers gave Qwen's 16 streams only 1.2 and 1.4 times llama.cpp's rate. The change explains just part of the difference; the rest is the host's noise.

Each change by itself, with 4 layers and processes that took turns pass by pass. Cells are the median ratio of times for one stream, 16 streams and 256 prompt rows:

| Change | Qwen | gpt-oss | |
|---|---|---|---|
| Tasks cover the groups that were routed, not the most that a pass can have, and shrink towards the end | 0.97, 0.96, 0.89 | 1.00, 0.97, 0.91 | Kept. It was measured on top of the next row. |
| Four panels in turn, 64 channels at a time | 0.99, 0.98, 0.98 | 0.98, 1.01, 1.04 | Dropped. |
| The same with 32 channels | One stream: 0.94 on one thread and 0.97 on three, with the first change | | `experiments/kernels/interleaved-panels.patch` |

One core read 6 to 7 GB/s from one stream of addresses and 12 from thirteen, and a C version of the tile gained 15 to 25% from four streams. The guess was that the kernel would too. It gained
a third of that, probably because each group then costs a call. Its sums would also grow 8 times longer, which uses up part of the drift bound.

What keeps one stream from 1.3 times the limit, for 4 layers of Qwen's shape:

- Decoding Q4 takes three instructions per 16 weights. A core decodes 13 to 16 GB/s from its cache and reads 11 to 14, but does both at only 7 to 10.
- Three threads run the products 2.2 to 2.3 times as fast as one.
- Of 8.6 ms per pass, 0.9 are Python and the head, including 0.4 for the routing digests, and 0.7 are the router and the small operations.

On three busy Zen 4 threads, a core decodes Q4 from its L2 cache at 16 GB/s, and only reads memory at 21 to 27. These changes were tried for one row, with 4 layers, in processes that took
turns. Cells are the median ratios of times in three runs, for one thread and then three:

| Change | Qwen | gpt-oss | |
|---|---|---|---|
| Prefetch into the L1 cache instead of L2 | 1.07, 0.97, 0.90; 0.96, 1.00, 0.97 | 0.84, 0.84, 0.77; 0.89, 0.88, 0.90 | Kept, with AVX-512. |
| Prefetch 12 KiB ahead instead of 4 | 0.94, 0.95, 0.86; 1.01, 1.01, 0.98 | 0.97, 0.95, 1.04; 1.01, 1.00, 0.97 | Dropped. |
| Decode half of the codes by masking them into a mantissa, for Zen 4's idle adders | 0.98, 1.00, 0.90; 1.00, 1.01, 0.96 | Not applicable | Dropped. |
| That, and loads at byte offsets instead of shifts | 0.91, 1.00, 0.87; 1.02, 1.01, 0.99 | 1.00, 0.99, 1.03; 1.01, 1.03, 1.01 | Dropped. |

The guess was that the instruction count would matter most, and the prefetch's target not at all. On 8 quiet Zen 3 cores with AVX2 and 6 layers, three alternating runs of two samples gave these tokens/s, so AVX2 keeps L2:

| | Qwen | Its limit | gpt-oss | Its limit |
|---|---|---|---|---|
| L2 | 204, 192, 194, 163, 181, 183 | 323, 432, 188, 212, 336, 349 | 72, 72, 63, 72, 63, 64 | 104, 119, 102, 120, 87, 130 |
| L1 | 204, 184, 177, 186, 162, 183 | 396, 253, 315, 344, 289, 249 | 55, 64, 57, 60, 38, 68 | 158, 140, 135, 121, 137, 133 |

At `e6103953`, on those three Zen 4 threads with 6 layers and a host load of 30, as shardex / llama.cpp:

| Shape | 1 stream | Its limit | 16 streams | Prompt of 512 |
|---|---|---|---|---|
| Qwen3-30B-A3B | 143 / 74, 128 / 85, 138 / 72 | 230, 227, 219 | 240 / 148, 236 / 153, 257 / 160 | 397 / 218, 434 / 235, 394 / 244 |
| gpt-oss-20b | 80 / 32, 77 / 46, 76 / 41 | 68, a disturbed run; 90, 95 | 151 / 63, 133 / 74, 140 / 62 | 210 / 89, 212 / 89, 206 / 67 |

What is left is arithmetic: float32 needs at least one decoding instruction and one multiplication per 16 weights. Integer dot products on activations that are split into
three or four bytes would need about half the instructions. They were not built, because their error is relative to a group's largest activation, which neither the contract nor the judge's noise covers.

`benchmarks.kernels` gave all streams the same token, which would have sent them to the same experts. Each now has its own.

### Where one stream's time goes

At `de4456cf`, on three Zen 4 threads with 6 layers of Qwen's shape, each task recorded its thread and the processor's clock. Those cores read one token's 200 MB in 5.0 ms just afterwards.

| Part of a step of 7.45 ms | ms |
|---|---|
| Tasks, per thread. All but 0.1 are products. | 5.87 |
| Threads waiting for each other, in 108 operations | 0.5 |
| The routing digests, in NumPy | 0.28 |
| The benchmark's output head, of 2 MB | 0.27 |
| Its random token, and the embedding | 0.15 |
| Other Python, and waking the threads | 0.4 |

The first guess was a defect in waking the threads, because one often started 4 ms late. The trace showed two threads on one core, and another program on the third. So the benchmark now ran with `nice -n -15`.

| Change, in processes that took turns | Time for one stream | For 16 | |
|---|---|---|---|
| The kernels hash the choices, and Python extends the digests as integers | 0.96, 0.98, 0.99, 0.99, 0.98, 1.01 | 0.97, 0.97, 1.00 | Kept. |
| Half of the codes are masked into a mantissa | 0.99, 1.00, 0.98 | 0.99, 0.99, 0.97 | `experiments/kernels/mantissa-decoding.patch` |
| That, with `vpermw` to save two shifts | 0.98, 1.02, 1.01 | 1.02, 1.03, 0.99 | Dropped. |
| Up to four rows prefetch into the L1 cache | | 1.01, 1.00, 1.00 | Dropped. |
| 16 rows decode each chunk three times instead of widening it | | 1.02, 0.95, 1.02 | Dropped. |
| That, the mantissa, and prefetches into both caches | 0.96, 0.98, 1.02 | 0.99, 0.98, 0.97 | Dropped. |

A C version of the tile bounds what fewer instructions could gain. Cells are GB/s per core, as medians of 101 interleaved rounds:

| | From the L2 cache | From memory, one core | Three cores |
|---|---|---|---|
| Only reading | 72 | 19.4 | 14.3 |
| The tile | 15.5 | 12.9 | 12.3 |
| Half of its instructions, and so a wrong result | 27.5 | 16.8 | 13.9 |
| Integer dot products on four bytes per activation, in another run, where the tile had 14.4 and 9.8 | 25 | 13.9 | 9.9 |

So no decoding can gain over 16% on three cores, and the integer one gained nothing. To meet the target, the tile's 1.16 times the limit would leave 0.7 ms for everything else, which takes 1.4.

The benchmark used to divide the median step by the fastest of six reads that followed it. Those reads took 3.5 to 6.1 ms within one minute on this host, so that favoured the limit. It now alternates steps and reads 21 times,
and takes the median of the best pattern. The kernels explain only 2% of the difference from the earlier 1.6 to 1.8; the rest is this method, the priority and the host. At `f25e2e41`, with priority and a host load of 30, as shardex / llama.cpp:

| Shape | 1 stream | Its limit | 16 streams | Prompt of 512 |
|---|---|---|---|---|
| Qwen3-30B-A3B | 147 / 136, 146 / 139, 140 / 127, 147 / 123, 133 / 161 | 175, 209, 163, 214, 218 | 277 / 198, 273 / 219, 256 / 200, 272 / 203, 255 / 208 | 378 / 276, 445 / 284, 422 / 271, 436 / 264, 396 / 279 |
| gpt-oss-20b | 64 / 54, 74 / 46, 74 / 46 | 71, 97, 100 | 109 / 72, 141 / 69, 140 / 75 | 223 / 97, 209 / 94, 203 / 93 |

llama.cpp's single stream is nearly twice as fast here as at `e6103953`, and shardex's is the same. Probably other programs took its cores then, which stalls its barriers. So Qwen's 16 streams, which we had reported
at 1.6 times llama.cpp's rate, miss their target on undisturbed cores. Of their 10 ms per layer, the experts take 7.3, at 10 GB/s per core, and the attention's products 2.4, at 85 GFLOP/s.

### A whole model

One run of `benchmarks.experts_coop`, with the kernels of `c279d741`: gpt-oss-20b's shape from a 12 GB GGUF file, four members, 40 ms round trips and 20 Mbit/s, no drafts. All nodes shared 3 cores.

| Prompt | First token, s | Per token, s |
|---|---|---|
| 24 tokens, four requests | 2.04, 1.50, 1.31, 1.29 | 0.345, 0.258, 0.267, 0.259 |
| 1,155 tokens | 32.8 | 0.349 |

All four members stayed active. The co-op served 689 s after its start. About 6 minutes of that were the publisher's: the reference widens 110 million MXFP4 weights per second, and the sample that measures
the hidden states runs most experts of 21 layers.
