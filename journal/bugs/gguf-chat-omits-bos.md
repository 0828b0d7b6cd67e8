# Chat with a GGUF file omitted the file's BOS token

**Found by** a model-run test of the model formats. All four answers differed from those of llama.cpp.

**Cause.** Some converters remove the token from the template, because llama.cpp adds it. A chat is encoded as in transformers, which adds nothing.

**Fix.** If the file adds the token, `publish` wraps the template so that its output starts with exactly one. Searching the template for the token would not do: it may print it elsewhere. A setting of our own would be lost on `fetch`.

**Cost.** Such a file must be published again, and gets a new manifest ID.

**Test.** `test_chat_starts_with_one_bos_token_if_the_file_adds_it` in `tests/model/test_gguf.py`. It took over the assertion that a template is copied unchanged, for files that add no token.
