# Two keys of `tokenizer_config.json` were ignored

**Found by** reading transformers' source, after a lead from a model-run test of the clients. It was not shown on real processes.

**Cause.** `fast_tokenizer_files` selects another file than `tokenizer.json`, and for Mistral `fix_mistral_regex` replaces its pattern.
Neither was applied.

**Fix.** `publish` refuses both by name.

**Cost.** The publisher saves the tokenizer with transformers, and removes the key.

**Test.** `test_alternative_tokenizer_files_are_refused` and the next test in `tests/model/test_published_settings.py`.
