# A tiny input row got the honest holder of the last block convicted

**Found by** a model-run review of [the wider input range](tiny-embedding-refused.md), which caused it. A member sent a row with an RMS of 1.2e-26
that attention ignores, and whose two largest logits nearly tie. Its honest neighbour was convicted of a wrong token.

**Cause.** The bound on a logit's error is proportional to the state's norm. Its squares were summed in float32, because Numba's `float` keeps that
type, and underflowed. With a bound of 0, drift decided the tie instead of the float64 logits. The earlier run on crafted inputs had no near ties.

**Fix.** The squares are float64, and the bound is at least 1e-30, which covers subnormal products. In a one-off run of 1,260 tiny inputs on Llama, Mixtral and
Qwen3-MoE, two thirds of them built to tie tokens and experts, with seven sampling settings, no drifting or flushing member was convicted. Two of the 2,520
outputs were unverified.

**Cost.** A state whose logits all lie within 2e-30 takes the float64 path for the whole vocabulary, as an all-zero one already did.

**Test.** `test_token_of_a_nearly_tied_tiny_state_does_not_depend_on_drift` in `tests/model/test_input_range.py`. The script on real processes passes: only
the sender is convicted.
