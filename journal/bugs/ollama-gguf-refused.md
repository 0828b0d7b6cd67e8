# GGUF files with the keys of Ollama's converter were refused

**Found by** a model-run review of the check of GGUF keys, from that converter's source. The test file was written by the `gguf` package. No release had this.

**Cause.** The list of known keys was llama.cpp's. Ollama also writes `add_NAME_token` for every special token, and `eos_token_ids`.

**Fix.** The former are ignored, except those for BOS and EOS. `eos_token_ids` is applied.

**Test.** `test_keys_of_ollamas_converter_are_accepted` in `tests/model/test_gguf.py`.
