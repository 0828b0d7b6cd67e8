# An int16 KV cache

**Problem.** Three quarters of a `full` request's arithmetic time was reading the float32 KV cache, at the memory's bandwidth. Only fewer bytes move that limit.
A prototype in PyTorch found int24 1.2 times as fast and int16 1.7 times. It also framed 20 honest members of 1.6 million when the judge's noisy runs only rounded.

**Decision.** Keys, after RoPE, and values are int16 with a float32 scale per position and head: 17/32 of the bytes on `tiny`. It is a field of the
manifest, absent from float32 manifests, which so keep their IDs.

## Speed

`python -m benchmarks.cold_attention`: µs per sequence for one `tiny` layer with its products, which take 8 to 9. Decode is at 1,260 positions, in batches of 16. Shared Zen 5 cores,
while other programs ran on the machine's other 28; one run of 15 alternating rounds per cell, or two.

| | 066d9f5 | One pass, float32 | One pass, int16 | Only reading the int16 pages |
|---|---|---|---|---|
| Decode, 4 cores at once | 135 | 132, 135 | 74, 80 | 61, 63 |
| Decode, 1 core | | 72 | 37 | 23 |
| 128 prompt rows after 512, 4 cores | 698 | 723, 774 | 671, 742 | |
| Warm, best of 1 s: decode | 41 | 33 | 25 | |
| Warm: 128 rows after 2,048, less those after 512 | 797 | 620 | 581 | |

- The bytes give the whole gain on busy cores, where attention is within 5 to 15% of reading. All 32 cores were not measured.
- Two cores of a machine whose other 30 were overloaded, at 2302cca2: 103, 109 and 90 µs with float32, against 53, 62 and 50 with int16, so 1.76 to 1.95 times.
- Reading each page once, with a running softmax, helps only where memory is not the limit. It also removed the scratch memory that grew with the context.
- Prompt attention is now at 79% of the peak rate of FMAs, and at 91% with its exponentials. So queries along the vector lanes were not built. Short prompts
  gain nothing, because products dominate them.
- A replica's passing check is 1.0 to 1.15 replays, so it has no overhead left to remove. In a co-op of 15 members on 4 cores at 10 `full` requests/s, replicas went from 9.8 to
  5.9 CPU ms per request and members from 281 to 238 (one run each).

## Flips

An element near the middle of two codes rounds either way on honest machines. That flip is about 30 times the drift.

| Noise in the judge | Result |
|---|---|
| None; the runs only round | Convicts with one forced flip per position, at up to 4.1 times the tolerance. |
| The prototype's: half of the codes move half a step toward their other neighbour | Not built. Its random part averages out over positions, and an input can cancel its mean. An attacker who knows a member's kernels can align one flip at every position. |
| A bound on the worst case, with the L1 norm of the query at every step | Not built. We estimated tolerances of 2e-2 on trained models, which would admit 8-bit weights. |
| Independent errors, and errors of the values that all positions share | Convicts with 16 forced flips per position, at up to 1.6. |
| Those, and errors of the scores by the side of the context on which each value lies | **Chosen.** At most 0.27 with one forced flip per position, 0.58 with 16, and 1.12 with all 256. |

The ratios are from `python -m benchmarks.tolerance.flips TINY --job-count 16 --seeds 0 1 --step-count 600 --forced-counts 1 16 256` at bd1c483. A forced flip ignores the
distance from a boundary, and goes in the worst direction. Real flips, which the search placed in a member with known drift, reached 0.14 in 128 jobs, and 0.86 without flip noise.
So the search alone could not show that the noise is needed.

Two mistakes. Noise of one step of the smallest scale made an all-zero row unverifiable. And two errors of equal size with random signs cancel in half of the runs, which
is 2^-32 over all runs, and an attacker can try that many seeds; the independent errors are now uniform.

## A state that cancels

We first argued only about linear errors. But a row can be an eigenvector that its own attention cancels. The next norm then magnifies the rounding until every machine has
other keys for that position, and a later query can attend to the member's and to no noisy run's. On two layers of SmolLM2, 5 of 14 searches of
`benchmarks.tolerance.cancellation` convicted an honest member, at up to 118 times the tolerance.

The judge now measures the error of every norm, and from the first position above 0.02 no token convicts. Natural inputs of SmolLM2 reached 0.002, and the attack about 1.
We guessed that this limit kept every softmax linear. [It did not](framing-searches.md). No other trained model was available to check the margin of natural inputs.

## The floor

Honest SmolLM2 jobs of 1,366 positions scored up to 1.7e-4, and `tiny` 8e-6. A member is given less work above half of the floor, so 3e-4 was too low. Later, one of 12,056 short natural comparisons scored 8.2e-4, and was acquitted by the first noisy run. With 5e-4 for all models,
float16 weights passed on `tiny`, where they score 3e-4 to 6e-4. So the floor is 1e-4 per layer of a block, up to 5e-4. Float16 weights then convict in about 60% of
`tiny` jobs.

## What it costs in detection

These are the shares of judged jobs that convict, with an int16 cache at `bd1c483`, and then with a float32 cache before `7ead1aa`. [Tolerance](../docs/tolerance.md#the-smallest-cheat-that-is-caught) has today's.

| Cheat | `tiny`, 2 to 27 tokens | One token | SmolLM2-135M, 2 to 27 | One token |
|---|---|---|---|---|
| Skip the layer, its attention or its MLP | 100% / 100% | 100% / 100% | 100% / 100% | 100% / 100% |
| Skip the weakest MLP neuron | 98% / 100% | 95% / 96% | 94% / 100% | 44% / 50% |
| 8-bit MLP weights | 100% / 100% | 100% / 100% | 97% / 100% | 25% / 50% |
| 12-bit | 1% / 100% | 1% / 97% | 22% / 91% | 25% / 25% |
| 16-bit | 0% / 0% | 0% / 0% | 0% / 0% | 0% / 0% |
| An 8-bit KV cache | 100% | 100% | 100% | 75% |
| A bfloat16 one | 100% | 100% | 100% | 25% |
| A float16 one | 0% | 0% | 0% | 0% |
| One update scaled by 1.01 | 100% | 100% | 97% | 100% |
| By 1.003 | 100% | 100% | 56% | 100% |
| By 1.001 | 89% | 100% | 6% | 25% |
| By 1.0003 | 0% / 100% | 0% / 100% | 0% / 97% | 0% / 75% |
| By 1.0001 | 0% / 0% | 0% / 0% | 0% / 0% | 0% / 0% |

12-bit weights convicted in 91 to 100% of jobs, and now mostly pass. The smallest scaling of an update that convicts rose
from 1.0003 to between 1.001 and 1.01.

**A float16 cache is not convicted,** although that was a target. `python -m benchmarks.tolerance.float16_cache MODEL_DIRECTORY` gives these scores over their tolerances,
on natural jobs and without the floor: the least, the median and the largest.

| Member | `tiny`, 48 jobs | SmolLM2-135M, 12 jobs |
|---|---|---|
| A float16 cache | 0.29, 0.47, 0.81 | 0.10, 0.19, 0.46 |
| Honest, with the worst 16 flips per position | 0.07, 0.19, 0.36 | 0.09, 0.15, 0.27 |
| Honest, with the worst 64 | 0.24, 0.46, 0.69 | 0.18, 0.28, 0.46 |

Convicting half of those jobs on SmolLM2 needs a fifth of today's tolerance. But [searches against an honest member](framing-searches.md) have reached 0.28 of it with real drift and an int16 cache (we first quoted a float32 cache's 0.40), and 16 forced flips 0.56
on a searched input. So the two cannot be told apart without breaking P4. The cheat saves no arithmetic, and only the scales' bytes: 5.9% of the cache with heads of 32 channels, and 1.5% with 128.

A later check tried two more ways, on 24 natural jobs each of `tiny` and SmolLM2-135M:

| Option | Result |
|---|---|
| A fixed limit on natural jobs | Honest scores reach 2e-6 and 2.4e-5, and float16's start at 1.1e-4, so it would separate these. But a neighbour chooses the input, and honest natural jobs have scored up to 8.2e-4. |
| Convict an output that matches a replay with a float16 cache | A cheater multiplies by 1.37 before it rounds. It is then 1.4e-4 to 8.5e-4 from that replay, which is further than float16 is from the contract. |

The first table repeated at `de4456cf`, within 0.01 in every cell.

What remains is routing. The cheat scored above half of the floor in 24 and 11 of those jobs, and an honest member in none, so its checks cost it work.

With experts, 4 of 20 honest jobs flipped a near tie, against 3 of 20 with a float32 cache, so we made int16 their default too. A larger run had 28 of 160, against
[26 of 320](expert-routing.md) with float32 earlier. So about twice as many of their screens disagree, and of their rebuilt caches are refused. None was convicted.

## Answers

Of 32,768 greedy tokens of SmolLM2-135M, 4 differed from transformers in float32, each within 3.8e-4 of a tie. With a float32 cache and int16 edges, 3 did
(`python -m benchmarks.token_agreement MODEL --chunk-count 64`). So every checker of answers keeps its float32 oracle and its margin of 1e-3 or 2e-3.
