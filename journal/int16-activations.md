# int16 activations for prompts

**Problem.** A prompt is bound by its products with weights, which run in float32 whatever the weights' format. With Q8 or Q4 weights, integer instructions are faster if the
activations are int16 too. But honest members then round activations differently, so the judge needs more noise and a higher floor.

**Decision.** Activations stay float32. The condition for a publisher's option was that every cheat that saves work is still convicted, and some no longer are.

## The gain

A prototype's kernels, in GFLOP/s per Zen 5 core for a matrix of 5,120 x 13,824, with the rounding of the inputs; medians of 15 rounds.

| Q8 weights, and activations in | 4 rows | 32 | 128 | 128, AVX2 |
|---|---|---|---|---|
| float32 | 71 | 161 | 186 | 90 |
| int16 | 71 | 302 | 310 | 114 |
| int8 | 67 | 460 | 474 | |

Q4 gains as much. Decoding is bound by memory, and gains nothing. Nor do bfloat16 or float32 weights, which include the stand-ins.

## The cost in detection

`experiments/int16_activations.py` puts the contract into the reference implementation: a scale per 32 channels, position 0 in float32, flip noise in all 32 runs, and a floor of 1e-3
instead of 5e-4. Both contracts have an int16 cache. It ran on the four blocks of SmolLM2-135M, with its bfloat16 weights, on prose and random tokens.

| Convicted jobs, with float32 / int16 activations | 16 jobs of 27 tokens | 8 of 200 |
|---|---|---|
| An honest member | 0 / 0 | 0 / 0 |
| One MLP skipped | 16 / 16 | 8 / 8 |
| int8 activations everywhere, in one MLP, or in one down projection | 16 / 16 | 8 / 8 |
| int8 activations in one query projection | 16 / **15** | 8 / 8 |
| int8 activations in one output projection | 13 / **10** | 8 / **7** |
| The smallest 10% of one MLP's activations dropped | 16 / **15** | 8 / 8 |
| Median tolerance | 1.6e-3 / 2.1e-3 | 1.7e-3 / 2.1e-3 |

The loss is small here: six convictions, of cheats that each save under 1% of a block. We had expected a larger one, but the int16 cache already causes most of the tolerance.

It grows with the model. On 16 jobs of SmolLM2-1.7B, the prototype convicted an update that was 0.3% wrong with an int16 cache, and with int16 activations needed 10% to convict all.
A skipped neuron fell from 100% to 88%. That run was not repeated with the product's judge, and the co-op's models are 10 to 40 times as large again.

## What this also showed

A member that uses int16 activations under today's contract was convicted in none of the 24 jobs: its error is below the tolerance, like that of
[other cheats as small as rounding](../docs/tolerance.md#the-smallest-cheat-that-is-caught). The argument that an honest member is never convicted does not cover it.
