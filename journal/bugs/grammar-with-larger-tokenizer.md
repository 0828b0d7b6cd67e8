# Schemas failed if the tokenizer exceeded `vocab_size`

**Found by** the model-run test of model files. Every schema got 400 for a model like Gemma 3 1B, whose tokenizer has
one token more than its output head.

**Cause.** llguidance read `tokenizer.json`, and refuses a smaller vocabulary size.

**Fix.** It gets a table of exactly `vocab_size` tokens.

**Cost.** None.

**Test.** `test_tokens_beyond_the_models_vocabulary_are_ignored` in `tests/model/test_grammar.py`. The reproduction on
separate processes now passes.
