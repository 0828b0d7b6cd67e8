# Tokens of expert models differed from those of transformers

**Found by** CI, whose gpt-oss once returned a token 0.034 below the best logit, and by a model-run test of model families: three tokens of gpt-oss and Qwen3-Next, by up to 0.013.
A tie between experts was suspected, and the test's prompt was fixed.

**Cause.** Rounding flips a near tie between experts. The last edge now names every expert that the chain ran, so transformers can be made to run the same ones
(`python -m benchmarks.tolerance.expert_tokens FAMILY`; random weights, 8 layers, 200 + 400 positions, drift 1e-6):

| | Answers | With a token 2e-3 or more below the best | The same, with equal experts | Largest token gap: own; equal experts | Widest flipped gap |
|---|---|---|---|---|---|
| gpt-oss, int16 cache | 120 | 7 | 0 | 0.76; 3.0e-5 | 2.2e-4 |
| gpt-oss, float32 cache | 60 | 0 | 0 | 0; 0 | None |
| Qwen3-Next, int16 | 40 | 1 | 0 | 0.018; 1.7e-5 | 2.3e-4 |
| GLM, int16 | 40 | 0 | 0 | 0; 0 | 1.3e-6 |

So every difference is a flip far within the allowed 0.01, and the product is unchanged. The four original tokens could not be traced themselves, because their prompts were not kept.

**Test.** `test_family_matches_transformers_with_drafts_a_prefix_and_a_failover` varies its prompt again. Its members record their experts. It requires each of them to be within 0.01
in transformers' own routers, and each token within 2e-3 with those experts.
