# Qwen3-Coder's GGUF files were refused

**Found by** a model-run test of the model formats. They state `expert_shared_feed_forward_length` as 0.

**Cause.** That key had no translation.

**Fix.** Reading Qwen3.5's GGUF files added one, and 0 means no shared expert.

**Cost.** None.

**Test.** `test_shared_expert_of_size_0_is_absent` in `tests/model/test_gguf.py`, which was written after the fix.
