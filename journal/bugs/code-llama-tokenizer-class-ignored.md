# `CodeLlamaTokenizer` got other prompt tokens than from AutoTokenizer

**Found by** a model-run test of the fixes to answers. The prompt had 60 tokens instead of 57.

**Cause.** The fix for [`legacy`](legacy-false-ignored.md) knew only `LlamaTokenizer`, and took the declared class where AutoTokenizer
overrides it.

**Fix.** The class is selected by `model_type` as AutoTokenizer does, and Code Llama's spacing is applied. Its `<FILL_ME>` rewriting of a
prompt is not.

**Cost.** None.

**Test.** `test_spacing_of_the_llama_class_matches` and `test_prefix_space_of_a_byte_level_class_matches` in
`tests/api/test_tokenizer_differential.py`. The script on real processes passes.
