# Compiled kernels

## Problem

NumPy needed float32 copies of all weights and dozens of calls per step. A pass is now one Numba call over a table of
operations, on weights in their stored format. This replaces the design of model-kernels.md. Unless stated, figures are from a
busy 32-core AMD EPYC VM with AVX-512, where ratios under 1.2 may be noise.

## Result on `tiny`

`benchmarks/cold_steps.py`: 48 processes take turns on one core of an idle, slower EPYC. CPU µs per pass, range of 3
alternating runs. The older commit's script got the same batches, clock and start method.

| Pass | 0343c38 | a43c8d0 |
|---|---|---|
| Decode at position 24 | 165-170 | 96-101 |
| 16 of those at position 40 | 640-656 | 269-281 |
| Decode at 1,260 | 234-243 | 175-178 |
| 4 of those | 562-596 | 450-457 |
| 128 prompt rows at 512 | 2,249-2,297 | 1,448-1,463 |

Each further step at 1,260 costs 92 µs and reads 1.29 MB: 14 GB/s, where one core streams weights at 18 to 21. Timed by
operation with warm caches, products run at 220 GFLOP/s, the core's peak, and prefill attention takes 255 µs against about 210
for its FMAs and exponentials. What remains is about 60 µs of cold Python per pass. A long request is bound by reading float32
keys and values, so kernels cannot gain much more.

The 14B shape on that slower machine (`benchmarks/blocks.py`, 2 layers, 8 threads, 3 runs): one row takes 14.7-16.6 ms in bfloat16
(66-75 GB/s), 8.1-9.8 in Q8 and 7.5-7.9 in Q4, where decoding the codes is the limit; a prompt runs at 410-525 GFLOP/s.

## Each change by itself

| Change | Gain |
|---|---|
| KV pages in huge pages | Faulting in and freeing 2 MiB: 1,450 to 150-220 µs. 64 decodes at 1,260: 6.3 to 5.0 ms (one run each). A first fault that the hypervisor must back took 4.4 ms, so a few free huge pages are kept. |
| One arena of huge pages for a block's matrices | About 10% of a cold `tiny` decode, within the noise. It costs such a block 1.2 MB. |
| Tiles as one external function | Compilation 20.4 to 11.5 s under load. Numba optimized the linked tiles again with each transitive caller. |
| Attention tiles dealt to all threads | 135M, 4 threads, 128 rows at 1,024: 200-225 to 166-171 ms. It has only 3 KV heads. |
| Without AVX-512, every sweep prefetches part of the next chunk | bfloat16, 4 rows: 44 to 29 ms. Sharing the usual 4 KiB lookahead among the sweeps was slower, 53-64 ms. |
| Without AVX-512, Q4 codes are decoded by one byte shuffle instead of two shifts | One row of a 14B layer: 15.5-17.3 to 11.6-11.9 ms. Halving the accumulators gained nothing. It came after the figures above. |
| A plain queue instead of an executor for helper threads | 135M block in Q4, 4 threads: 1.21-1.66 to 0.98-1.17 ms. |
| Fewer tasks for small products; counters on separate cache lines | About 8% with 8 threads. |
| Noise only for tokens that can win | 128,256 tokens: 557 to 359 µs; with `top_p`, 3,248 to 724. At 1,024 tokens, 10 to 24 µs. |

## Threads

Threads claim tasks from one counter; the prototype's barriers turned 32 ms into 116 on shared cores. A preempted thread still
delays the others: four processes of 4 threads on 4 cores took 170-322 ms per prefill, against 150-161 with one thread each.
With a limit that follows the CPU time that the process really gets, they took 163-221. The host's load average would not
work as the signal: it ignores affinity and cgroups.

## Quantization

Q8_0 and Q4_0 come from the `gguf` package and are computed as chunks are read, so publishing needs no second copy. A panel is
a pure transposition of GGUF's blocks. Activations stay float32, since int8 activations have an error of 5e-3 and could not be
judged. That is also why perplexity is slightly below llama.cpp's, and why its bfloat16 prefill is faster.

## What failed

- Publishing SmolLM2-135M in Q4 took 71 s, bound by the GIL: `gguf` loops over 16 rows at a time, and got rows of one group.
  With one long row it takes 1.5 s.
- Prefetching a task's weights before its barrier and its inputs after it gained under 5% on 135M. The guess was that
  cross-core misses dominated, but without any barrier the pass still took 70% as long: 4 threads read only 46 GB/s.
- Sampling first measured 10 times slower than it is. The script lacked the nodes' malloc thresholds, and timed page faults.
- The first rewrite of the reference omitted the attention scale. The comparison on random shapes found it.
- `cold_steps.py` seemed to hang. It did not recur, except that the parent waits for its timeout whenever a child raises.
- The detection benchmark convicted 16-bit weights on SmolLM2, because the cheat now did its own arithmetic in bfloat16.
