# `add_prefix_space` was ignored

**Found by** a model-run test of clients. The prompt's first token differed from AutoTokenizer's.

**Cause.** As for [`legacy`](legacy-false-ignored.md), the tokenizer's class prefers this setting to `tokenizer.json`.

**Fix.** It is applied for `LlamaTokenizer`, `GPT2Tokenizer` and `Qwen2Tokenizer`.

**Cost.** None.

**Tests.** `test_spacing_of_the_llama_class_matches` and `test_prefix_space_of_a_byte_level_class_matches` in
`tests/api/test_tokenizer_differential.py`. The script on real processes passes.
