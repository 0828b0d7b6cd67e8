# `auto_map` in `tokenizer_config.json` was ignored

**Found by** a model-run test of the clients. A Mistral prompt had 28 tokens instead of AutoTokenizer's 27.

**Cause.** The key names custom code, and its presence alone changes the class that AutoTokenizer loads.

**Fix.** `publish` refuses it by name.

**Cost.** Such a directory must be edited before it is published again.

**Test.** `test_custom_tokenizer_code_is_refused` in `tests/model/test_published_settings.py`. The script on real processes passes.
