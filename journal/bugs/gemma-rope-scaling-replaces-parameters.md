# Gemma 3's `rope_scaling` replaced its `rope_parameters`

**Found by** a model-run test of the clients: 9 of 40 tokens differed from transformers.

**Cause.** Other families replace one with the other. Gemma 3 merges `rope_scaling` into the parameters of its full layers, and so keeps
their `rope_theta`.

**Fix.** The same merge.

**Cost.** A model with both keys, or with the key `type` in `rope_scaling`, gets another manifest when it is published again.

**Test.** `test_gemma_merges_rope_scaling_into_its_parameters` in `tests/model/test_against_transformers.py`.
