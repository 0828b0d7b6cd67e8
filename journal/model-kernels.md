# The block's kernels

**Partly superseded** by [compiled-kernels](compiled-kernels.md).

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

The remaining factor of 3 is the interpreter's and NumPy's cold code. A further row in a batch costs a twentieth of a
cold step, so the larger gain is in routing requests so that they share batches.

Present from the first version, so not measured alone: norms, scales and signs are folded into the weights; RoPE is one
complex product; and the last block computes only keys and values for positions that it does not sample.

## Batches in a running co-op

The ring measures single steps, so `run_steps` was also timed inside a co-op (190 members on 8 cores), and fitted by
least squares. A `short` batch had 6 decode steps and 2 prefills, and took 1,187 µs: 305 fixed, 28 per decode step, 7.5
per prefill row, and **240 in page faults**, which no benchmark had shown. glibc returned each batch's temporary arrays
to the kernel, and the next batch faulted them in again, at 4 to 12 µs per page. A `medium` batch had a median of 2 steps
and took 692 µs, of which 188 were reading the KV caches at 4.3 GB/s.

Each change's own gain. Ring figures are µs, from all variants taking turns in one ring, on each of four cores; the
cores differ by about 5%.

| Change | Gain |
|---|---|
| Freed buffers stay on the heap (`raise_heap_thresholds`) | Replay of 191 positions 3,120 to 2,035; a `short` batch 1,080 to 975. About 1.3 MiB more per busy member. |
| Row tiles, so that OpenBLAS's small kernel also runs long passes | That replay 1,975 to 1,785. Off with the AVX2 kernels, which repack for every tile. |
| Workspaces kept for up to 8 rows instead of 1 | A batch of 4 decode steps 654 to 596 |
| Keys stored with the position last | One cold attention over 200 positions 33 to 27, over 1,200 positions 132 to 89; a 24-token prefill 15 to 18 |
| Panels aligned to cache lines | About 4% of every operation, at the edge of the noise |
| `argmin` and `argmax` instead of lists in the range checks; `vdot` for one row | Not separated. The lists took 88 of that replay's 1,965. |

In that co-op, in three alternating runs, `run_steps` went from 500-544 to 447-474 µs per `short` job, and from 8.2-9.8 to
7.2-8.9 ms per `medium` job; page faults fell from 11-16 to 2-3 per `short` batch. That is 12%, or about 0.35 ms per `short`
request, which is less than the members' total varied between those runs (6.7 to 7.8 ms).

The changes leave a single cold step unchanged, at 350 to 370. Timing each of its statements shows why: 85 µs read
the weights, and the rest is spread over statements of which none is above 21 µs.

Tried without gain:

| Idea | Result |
|---|---|
| One softmax for all decode steps of a batch (`experiments/kernels/batched_softmax.py`) | **The wrong guess was that this would halve the cost per stream.** 16 streams: 1,028 against 1,035. 4 streams: 662 against 613. It removes the calls that are already warm, and adds kinds of call that are cold. |
| A pooled cache with one padded product | Not built: it adds a gather and more kinds of call to the above, and the median batch has 2 to 5 steps |
| ONNX Runtime for the dense half of a layer (`onnx_runtime.py`) | 1 row: 157-207 against NumPy's 116-137. 4 rows: equal. 54 rows: 348-418 against 406-490. Importing it takes 20 MiB. |
| Values also stored with the position last | As fast for decoding, and 20 to 45% slower for a prefill |
| Keys and values in rows of all heads | 195 against 132 over 1,200 positions |
| A smaller ufunc buffer (`np.setbufsize`) | 0 to 10% slower |
| Huge pages for SmolLM2's weights; panels of 32 or 128 columns | Equal at 1 row; the other widths are up to 1.7 times slower at 4 to 16 rows |

The judge draws its noise in the order and shapes of the products, so every kept change leaves those alone, and tiles
apply only to exact runs. With noise of 1e-3, the noisy outputs of this code and of version 0.1.0 differ by 1e-8 in RMS,
on `tiny` and SmolLM2. That excluded merging a group's query heads into one product.

## Large models

The stand-ins and SmolLM2 hid a cliff. The small kernel takes at most a million multiplications, so with an inner
dimension of 8,192 it stops at one row, and a batch cost 2.5 times a single step. The inner dimension is now cut into
parts of at most 640; parts of 1,536 were up to 1.7 times slower for long prefills than no tiles at all.

Milliseconds for two layers of Llama 3.2 1B's shape (490 MB), three alternating runs:

| Threads | Version | 1 row | 4 | 8 | 16 | 128 |
|---|---|---|---|---|---|---|
| 1 | 0.1.0 | 31-40 | 42-51 | 72-95 | 71-110 | 294-432 |
| 1 | **Tiles** | 26-43 | 29-37 | 36-52 | 49-56 | 302-374 |
| 4 | 0.1.0: BLAS's threads | 13-18 | 37-45 | 39-46 | 42-53 | 123-139 |
| 4 | **Tiles in a thread pool** | 16-22 | 22-28 | 26-34 | 30-54 | 122-135 |

With the AVX2 kernels, the pool was 3 to 24% slower than BLAS's threads in one run. It is kept there too, because its
threads do not spin.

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
size of 512 to 2,047, a matrix is now one panel: 48 against 26 tokens/s.

A pool whose caller takes a share, and takes back the parts that no thread has started, was then built for all sizes. In
a SmolLM2 co-op with 4 threads per member on 6 cores it does not collapse: 157 to 208 tokens/s on 16 streams, against 35
with BLAS's threads and 171 to 225 with one thread. But it gains nothing on one stream, 15 to 20 tokens/s against 17.5,
where BLAS's threads gave 29 against 16: a wake-up costs about 200 µs on this VM, and a product 65 to 500. So the pool
is used from a hidden size of 2,048. OpenBLAS's `cblas_sgemm_batch`, which would run panels on its own threads, crashed
when called through ctypes, and was not pursued.
