# Independent searches against the judge

**Problem.** The [int16 KV cache](int16-kv-cache.md) came with an argument, not a proof, that no input frames an honest member. These searches give
the attacker more than that argument does: it knows the member's drift of 1e-6. A *ratio* is a score over its tolerance; above 1 convicts.

**Decision.** Two searches convicted honest members, both also or only with a float32 cache. So another default would not have helped, and the judge changed instead.

## A softmax as a threshold

`python -m benchmarks.tolerance.thresholds SMOLLM2 --seeds 1 --weaken score_test`, on four layers of SmolLM2-135M with int16 edges. The first row cancels only so far that its
norm error stays under 0.02. A lattice search puts 32 elements of its value just before boundaries that the member crosses, which makes the member's error about 6 deviations
of the noise in one direction. Later rows amplify that direction until it moves one attention score by 10, and offset the score so that only the member crosses the steep part.

| Jobs, 32 each | Convicted by 066d9f5 | With the test of the norms | Largest ratio | With the test of the scores |
|---|---|---|---|---|
| int16 cache, seed 1 | | 11 | 4.0 | 0 |
| float32 cache, seed 1 | 29 | 6 | 2.4 | 0 |
| float32 cache, seed 3 | 3 | 0 | 2.5 | 0 |

The search depends on the judge's noise, so a seed now gives other jobs; tests/audit keeps twelve of these. Ten earlier searches failed, at ratios up to 0.36.
Two layers move a score by only 0.1, and a search for the ratio alone stays linear. It must first move the score, and then keep the offset out of the gradient.

| Option | Result |
|---|---|
| A lower limit for the norms | Not built. Random tokens through 30 layers reach 0.006, and the attack needed 0.004 to 0.015. |
| Runs with 8 times the noise, instead of 8 times their score | Not built. By calculation, all 32 miss a threshold at 6 deviations with a probability of 3e-4, and an attacker can try that many inputs. |
| A limit on the error of each attention score that matters | **Chosen,** at 0.2. The attack has 6.5. Natural inputs reached 0.026 on SmolLM2-135M (300 positions) and 0.007 on 1.7B (96 positions). |

With `--max-score-error 0.12`, which stays under the new limit, the ratios were 0.22 with an int16 cache and 0.40 with float32, in 32 jobs each. One more search without it
convicted in 0 of 32 jobs, and in 9 without the tests of norms and scores.

## Repeated rows

A member's drift is equal on equal rows, and the noise was independent. So a query that attends to many copies of a row that cancels sees the member's error whole, and
little of the noise. This is linear, so no test of the conditioning sees it. The noise of a product with weights now has two parts that all positions share.

```sh
python -m benchmarks.tolerance.thresholds SMOLLM2 --linear --layer-count 2 --row-count 1 --repeat-count 32 --step-count 800 \
  --norm-error 0.001 --job-count 16 --kv-dtype float32 --weaken shared_noise
```

| Search with `--linear` | Jobs | Independent noise: convicted, ratio | With shared noise |
|---|---|---|---|
| 135M, float32 cache, 32 copies (above) | 16 | 2, 1.06 | 0, 0.32 |
| The same, 64 copies, an earlier objective | 128 | 0, 0.85 | 0, 0.28 |
| 135M, int16 cache, 32 copies | 8 | 0, 0.28 | |
| 1.7B, float32 cache, no copies | 8 | | 0, 0.25 |
| 1.7B, int16 cache, 120 elements aimed at boundaries | 8 | | 0, 0.11 |

066d9f5, whose noise has other seeds, convicted none of the first 16.

`benchmarks.tolerance.repetition` tries the same with real rounding instead of drift: up to 8,000 copies of a row whose value cancels, against members with a reversed summation,
PyTorch, and generic and AVX2 kernels. With independent noise it convicted in none of 42 comparisons on `tiny` and SmolLM2, at ratios up to 0.31; without noisy runs, in 6 of 8.
We had expected ratios above 1. Probably noise of 1e-6 is too small to change how a long sum rounds, so the noisy runs repeat such errors themselves.

## Cheats

`benchmarks.tolerance.evasion` alters only the second half of a job: 8 jobs of 1,200 positions per cell on `tiny`, and 3 of 300 on SmolLM2-135M, before the shared noise.
The comparison is today's judge with a float32 cache and no test of the conditioning, not the code of 066d9f5.

| Input | Skipped layer, attention or MLP; 8-bit cache | 8-bit MLP weights | float16 cache: int16 contract; float32 |
|---|---|---|---|
| `tiny`: prose, a repeated token, a first row that cancels | All convicted | All convicted | 0 of 24; 12 of 24 |
| SmolLM2: prose | All convicted | All convicted | 0 of 3; 3 of 3 |
| SmolLM2: a repeated token | All convicted | None, under either contract | None |
| SmolLM2: a first row that cancels | All unverified, under either contract | The same | The same |

So a colluding neighbour can shield a whole job with one row, but it could before, and that job gets the neighbour checked.

## What remained

The first two items have since been [bounded](bugs/aligned-input-frames-member.md) and [tested at publication](kv-dtype-selection.md). The searches above now also need `--weaken alignment`.

- An attacker who knows a member's errors can align with them, by up to the square root of their number. The tolerance is about 18 deviations, so a wide model has room
  in principle, with either cache. These searches reached about 7. Closing that needs a bound instead of a sample: the gradient of the output along the claimed error, times the largest errors.
- A model whose natural attention scores move by 0.2 would leave its jobs unverified from there on. Only SmolLM2 was measured; Qwen2.5, with its biased keys, could not be downloaded.
- `benchmarks.tolerance.cancellation` draws another drift for the member that it judges than for the one that it searches against, so it understates its attack.
- [Some searches were not run](bugs/framing-not-searched.md). The first 32 jobs above, judged after a cached prefix, convicted 0 times, and 7 without the test of the scores.
