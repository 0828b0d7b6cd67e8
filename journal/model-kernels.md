# The block's kernels

All figures are from one core of a 32-core AMD EPYC VM that was running other benchmarks. Repeats differ by up to 1.5x,
so variants ran at the same time on different cores, and cold figures are also given as a ratio to the bare products
timed in the same run. "AVX-512" means OpenBLAS's own choice of kernels, and "Haswell" its AVX2 kernels.

## Weight layout

A decode step is bound by reading the weights, at 15 to 25 GB/s per core. With 2 to 16 rows, BLAS first repacks the whole
matrix. `experiments/kernels/matrix_layouts.py`, in ms per pass over 425 MB:

| Layout | Kernels | 1 row | 4 | 8 | 16 | 128 |
|---|---|---|---|---|---|---|
| As in the checkpoint | AVX-512 | 28 | 132 | 138 | 145 | 379 |
| Transposed to row-major | AVX-512 | 22 | 57 | 64 | 76 | 257 |
| Panels of 32 columns | AVX-512 | 27 | 28 | 33 | 47 | 298 |
| **Panels of 64 columns** | AVX-512 | 26 | 23 | 29 | 47 | 275 |
| As in the checkpoint | Haswell | 28 | 82 | 103 | 147 | 583 |
| Transposed to row-major | Haswell | 25 | 61 | 75 | 100 | 507 |
| Panels of 64 columns | Haswell | 28 | 70 | 88 | 118 | 537 |

With AVX-512, panels reach the memory roofline up to 8 rows, because OpenBLAS has a kernel for small matrices that does
not repack. The AVX2 kernels have none, and there panels cost 6 to 18%. One layout was kept for both. `np.matmul` loops
over the panels in one call, and writes through a strided view, so the product needs no transposition.

At 128 rows a pass runs at 99 GFLOP/s, against 106 for a plain product in the same run.

## Cold caches

With hundreds of members on one machine, each step starts with nothing in the cache. `benchmarks/cold_steps.py`
reproduces that with a ring of processes on one core. **The wrong guess was that the weights would dominate.** A `tiny`
decode step takes 35 to 70 µs warm and took 290 µs cold, of which the four products were 85 µs. The rest is the first
touch of each distinct NumPy code path: 5 to 30 µs each, whereas a second call on the same path takes 1 to 3 µs. So what
counts is the number of kinds of call.

| Variant, three runs each | Decode step / bare products | Gain of the change by itself |
|---|---|---|
| First version (commit 594ff8f) | 3.36-3.40 | |
| **Current** | 2.95-3.14 | 11% in all |
| Current, but with `np.errstate` instead of a prepared context | 3.29-3.48 | 11% |
| Current, but with a new workspace for each step | 3.37-3.41 | 11% |
| Current, but always subtracting the softmax's maximum | 2.97-3.06 | none |
| A straight-line prototype for one row, with no function calls | 2.2-2.7 | not adopted: a second copy of the mathematics |

The gains do not add up to the total, because dividing the layer into the functions that share a workspace cost about as
much as the workspace saved. A cold 24-token prefill went from 2.4 to 2.2 times its products.

Skipping the maximum was meant for the cold step, where it gained nothing. It stays for long prefills, where it saves
passes over the scores: 4,096 tokens through one `tiny` block took 112-156 ms, against 145-257 ms.

Tried without gain:

| Idea | Result |
|---|---|
| Huge pages for the weights | 76 against 80 µs for the products, for 2 MiB more per member |
| Huge pages for the whole heap | About 8% of a decode step, and nothing certain on a job |
| Row-major weights with `ndarray.dot` for small blocks | 10 µs less per decode step, but 37 µs more per prefill with AVX-512 |
| `exp2`, with the factor folded into the weights | Slower than `exp`: 0.92 against 0.72 ns per element, 3.5 ns on masked scores, and 6.2 ns without AVX-512 |
| One attention call for all the sequences of a batch | Not built: a further row costs 13 µs warm, of which about 3 µs could be saved |

The remaining factor of 3 is the interpreter's and NumPy's cold code. A further row in a batch costs a twentieth of a
cold step, so the larger gain is in routing requests so that they share batches.

Present from the first version, so not measured alone: norms, scales and signs are folded into the weights; RoPE is one
complex product; and the last block computes only keys and values for positions that it does not sample.

## Several threads

Milliseconds per pass over the same 425 MB, with AVX-512, one run each:

| Threads | BLAS, row-major: 1 row | 8 | 128 | Python threads, panels: 1 row | 8 | 128 |
|---|---|---|---|---|---|---|
| 1 | 18 | 51 | 207 | 22 | 30 | 297 |
| 2 | 15 | 33 | 195 | 26 | 21 | 240 |
| 4 | 12 | 20 | 106 | 43 | 23 | 138 |
| 6 | 10 | 14 | 82 | 76 | 64 | 124 |

Waking a Python thread costs more than a product. BLAS's threads spin instead, but it does not divide a narrow panel, so
`max_cores` at first gave a member nothing (30.4 against 29.9 tokens/s on SmolLM2). With several threads and a hidden
size of at least 512, a matrix is now one panel: 48 against 26 tokens/s.
