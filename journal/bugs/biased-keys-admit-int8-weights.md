# 8-bit weights pass on a model with large key biases

**Found by** a model-run review of the judge. `publish` accepted `tiny` with query and key biases of 300 in its last layer, with a float32 cache. That block's member ran the built-in `int8` in 2,624 jobs, stayed active, and its credit settled. **Open.**

**Cause.** The contract allows a relative error of 1e-6 in each attention score, and these are near 16,000. So the tolerance is 0.01 to 0.08, and the publisher's test requires only that it is below 0.1. A skipped layer still convicts: in 24 of 24 jobs at the least margin that was tried, 1.05.

**Tried.** These are the convictions in 40 jobs of 27 positions:

| Biases | Margin | The judge | Without the bound for aligned drift |
|---|---|---|---|
| 30, 60 | 175, 45 | 40 | 40 |
| 100 | 16 | 37 | 37 |
| 150, 200, 300 | 7.0, 4.0, 1.8 | 0 | 0 |

So that bound is not the cause. Requiring a margin of 16 would refuse biases of the size that is reported for Qwen2.5, a supported family. Less noise in the scores would convict members that keep the published contract.

**Next.** Subtract the constant part of the keys before the product, which changes no softmax. That needs a new contract, and new kernels.

**Test.** The expected failure `test_8_bit_weights_do_not_pass_on_a_published_model` in `tests/audit/test_auditability.py`.
