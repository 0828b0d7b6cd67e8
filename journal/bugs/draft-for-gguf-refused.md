# A GGUF model refused a draft model with the same tokenizer

**Found by** a model-run test of the model families.

**Cause.** `publish` compared only `model.vocab`. A translated vocabulary also has the added tokens there.

**Fix.** The two may differ in entries that either file lists as added tokens.

**Test.** `test_draft_model_may_list_its_added_tokens_separately` in `tests/gateway/test_draft_model.py`.
