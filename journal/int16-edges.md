# int16 edges

## Problem

A float32 row of the 30 GiB model is 20 KiB, so a 1,155-token prompt takes 9.5 s per hop on a 20 Mbit/s uplink, and every
byte is hashed, encrypted and spooled at both ends. The prototype compared float16, bfloat16, int8 and int16 with a scale
per 32 channels. Only int16 changed no token in 2,304, has no range limit (SmolLM2 reaches 27,896), and hid no cheat.

## Design

A row is groups of a float32 scale and 32 codes: 53% of float32. The manifest's contract names the format, so old manifests
and their evidence are unchanged.

- **The old proof carries over only if rounding cannot raise a score.** The judge subtracts 0.51 steps from each error of
  the claimed output. Its own replay, its reference and its noisy runs are not rounded and get no allowance. With the
  allowance on the noisy runs too, their scores would usually be 0, while a member's rare excess would not.
- **The step comes from the claimed values.** The prototype used the judge's own values. But then a member's error in one
  massive channel widens its real step beyond the allowance of the 31 others. The transmitted scale is no good either: a
  cheater could send a large scale with small codes. To inflate the group's largest value, it must make an error 65,000
  times the allowance that it gains.
- **The last edge stays float32.** Its token is a function of its state, and it has only the sampled rows.
- **Models with experts default to float32.** Rounding raises a chain's drift to the order of 1e-4, and a flipped expert
  changes a row entirely. This was a precaution; the flip rate was not measured.
- **`up` keeps a name's earlier wire dtype.** Otherwise an upgrade would publish a new manifest, which a revocation of the
  old one does not cover.

## What it costs

Rounding amplifies drift: an error of 1e-6 flips a few percent of the codes by a whole step. Prose of 300 tokens, int16 with
a drift of 1e-6 against the unsplit float32 model; half the spread of the errors of the five best logits:

| Model, blocks | Median | p99 | Maximum | Changed greedy tokens | Largest honest span score (floor 1e-3) |
|---|---|---|---|---|---|
| `tiny`, 8 | 6.4e-5 | 1.4e-4 | 1.8e-4 | 1 of 9,000 | 3.3e-4 |
| SmolLM2-135M, 4 | 2.5e-4 | 8.5e-4 | 2.9e-3 | 0 of 3,000 | 2.4e-4 |
| SmolLM2-135M, 8 | 4.6e-4 | 1.6e-3 | 3.2e-3 | 1 of 3,000 | 3.6e-4 |

So two routes give different tokens at a near tie more often than with float32. `publish --wire-dtype float32` avoids that.

A screen of a 1,366-token `tiny` job first cost the gateway 2.5 ms instead of 0.17: one flipped code made the cheap bound fail
for the whole job, and NumPy reduces rows of 32 slowly. Scoring only the rows that fail the bound, and taking maxima by
repeated halving, gave 0.46 ms.

A zero-update input no longer frames an inner block, because the allowance covers the error. The last block still needs the
noisy runs: without them, the test convicts honest members.

One-token SmolLM2 jobs hide more than with float32: a skipped neuron is caught in 50% instead of 97%, and an update scaled by
1.0003 in 75% instead of 100% (32 jobs per cell). The likely cause is the first token's massive state, whose step is large beside
its update. 3,600 honest SmolLM2 comparisons on natural and scaled inputs scored at most 4.8e-5; the searched inputs did not
finish in 30 minutes on shared cores.

## Earlier measurements, with float32 edges and the NumPy executor

### Measured

No conviction in 10,272,000 judged comparisons, each of which was also screened against another member's output.
Twelve members computed each job: with injected drift in batched steps; unbatched; with the summation reversed; with
transformers' layers on PyTorch, flushing subnormals; with drift at the bound that is positive, negative, or of random
sign per element, row or product; and on OpenBLAS's Haswell, Sandy Bridge and Nehalem kernels. The judge used its
AVX-512 kernels. The comparisons share 812,836 inputs, so they are not independent trials.

| Input | `tiny`: comparisons | Largest score | `small`: comparisons | Largest score | SmolLM2-135M: comparisons | Largest score |
|---|---|---|---|---|---|---|
| Prose or random tokens, 2 to 27 | 2,000,160 | 6.9e-6 | 40,032 | 5.0e-6 | 12,096 | 5.9e-5 |
| One token | 3,000,096 | 4.6e-6 | 60,096 | 4.0e-6 | 18,048 | 8.8e-6 |
| 191 or 600 tokens | 10,080 | 5.6e-6 | 288 | 5.0e-6 | 96 | 4.7e-5 |
| Scaled to the range's limits, nearly equal rows, one-hot, a massive channel | 4,800,384 | 8.1e-6 | 96,192 | 6.2e-6 | 29,088 | 8.4e-5 |
| Searched to amplify drift | 100,008 | 7.3e-4 | 2,016 | 9.0e-4 | 648 | 1.1e-3 |
| Searched for a zero update | 100,008 | 36 | 2,016 | 37 | 648 | 52 |

A fixed threshold at the floor would have convicted 93,903 times. Every one of those was acquitted after the first of
the 32 noisy runs. In 65,290 comparisons, all with a zero update, a token was left unverified.

```sh
OPENBLAS_NUM_THREADS=1 python -m benchmarks.tolerance.honest MODEL_DIRECTORY --comparison-count 10000000 \
  --seed-count 6 --blas-kernels Haswell Sandybridge Nehalem
```

That takes 15 minutes for `tiny` on 4 cores of an AMD EPYC. `small` used a count of 200,000 and SmolLM2 60,000, each with
`--seed-count 2`. `tests/audit/test_honest_members.py` is the quick form.

### Choosing the floor

The floor decides what is escalated to step 4, not who is convicted wrongly. An escalation costs about 8 to 10 times a
plain check.

| Floor | Honest SmolLM2 jobs of 2 to 27 tokens that escalate | Smallest scaling of one update that is always caught | 12-bit MLP weights caught on SmolLM2 |
|---|---|---|---|
| 1e-5 | 1.7% | 1.0003; 1.0001 in 67% of jobs | 98% |
| 1e-4 | 0 of 12,096; 1 screen disagreed | 1.0003 | 95% |
| 1e-3 | 0 | 1.003 | 9% |

