# Two tokenizer classes override more of `tokenizer.json`

**Found by** a model-run test of the clients, which compared about 8,900 random configurations with AutoTokenizer. It was not run on real
processes.

**Cause.** Qwen2's class adds its special tokens again without `lstrip` and `rstrip`. Code Llama's replaces the post-processor.

**Fix.** Both are applied. Of 2,090 further configurations, the rest differed only in the IDs that Code Llama gives to tokens beyond its
vocabulary. Its `<FILL_ME>` stays text, so that a user's words cannot rearrange a prompt.

**Cost.** None.

**Test.** `test_qwen_class_resets_the_options_of_its_special_tokens` and `test_code_llama_class_selects_the_first_token` in
`tests/api/test_tokenizer_differential.py`.
