# A tokenizer class's default tokens were ignored

**Found by** a model-run test of the clients.

**Cause.** Only Llama's defaults were known, so a template's `eos_token` could be empty. Qwen2's class also sets NFC, whatever
`tokenizer.json` says.

**Fix.** The defaults of the GPT-2, Qwen2 and Gemma classes apply, and Qwen2's normalizer.

**Cost.** Models whose files omit these get other prompts, without a new manifest.

**Test.** `test_default_tokens_of_the_class_match` and `test_qwen_class_composes_characters` in `tests/api/test_tokenizer_differential.py`.
