# Settings of `generation_config.json` were neither applied nor refused

**Found by** a model-run test of model files. With `stop_strings`, `suppress_tokens`, `bad_words_ids` or `no_repeat_ngram_size`, `publish` succeeded
and the output differed from `generate()`.

**Cause.** Only the sampling defaults were read, and other keys were dropped.

**Fix.** `publish` refuses by name each of the 29 other settings that can change the output, unless it has a neutral value. It also refuses a
quantized cache, and a sampling default outside its range, which used to disable all the defaults. Without the file, transformers reads these keys
from `config.json`, so they are checked there. So is `sanitize_control_tokens` in `tokenizer_config.json`. `do_sample: false` is applied, as a default temperature of 0.

**Not applied.** `max_length`, since every request has `max_tokens`. The defaults that transformers itself supplies, greedy decoding and `top_k` 50,
are not the publisher's settings, and the API keeps OpenAI's.

**Cost.** Models that are already published stay as they are, except for `do_sample: false`. Publishing one again may need an edit.

**Tests.** `tests/model/test_published_settings.py`. One test fails if transformers gains a setting that is not classified. The script on real
processes passes.
