# `logprobs` spelled indentation with U+2581

**Found by** the model-run test of model files. Gemma declares runs of spaces as added tokens. Their `token` and `bytes`
differed from the text.

**Cause.** `get_token_bytes` returned every added token as it is spelled, but the decoder converts added tokens like any
other.

**Fix.** Only special tokens keep their spelling.

**Cost.** None.

**Test.** `test_added_token_has_the_bytes_of_its_text` in `tests/api/test_isolation.py`. The reproduction on separate
processes now passes.
