# `"legacy": false` was ignored

**Found by** a model-run test of model files: 26 prompt tokens, where AutoTokenizer gives 22.

**Cause.** The gateway followed `tokenizer.json` alone, as did the tests' oracle. For a `llama` model with `LlamaTokenizer`, AutoTokenizer replaces
that file's spacing according to `legacy` and `add_prefix_space`.

**Fix.** The gateway does the same, under the same conditions: not for a byte-level vocabulary, and not for Mistral or Phi-3, where AutoTokenizer
follows the file. It therefore reads `model_type` from the manifest's `config.json`. The class's default special tokens apply too. The tests'
oracle is now AutoTokenizer.

**Exception.** `GPT2Tokenizer` and `Qwen2Tokenizer` discard the file's pre-tokenizer. That drops SmolLM2's digit splitting, which its publisher
declared, so the gateway keeps the file's.

**Cost.** Published Llama 2 models get the corrected prompts without a new manifest, so a seed can give other tokens than before.

**Test.** `test_spacing_of_the_llama_class_matches` in `tests/api/test_tokenizer_differential.py`. The script on real processes passes.
