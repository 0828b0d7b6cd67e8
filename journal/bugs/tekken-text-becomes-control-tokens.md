# A tool's result could open a system prompt

**Found by** a model-run test of the APIs. With a model that ships only `tekken.json`, `<s>old</s>` in a message became BOS and EOS.

**Cause.** The rendered template was tokenized as one text. That is what transformers does for other families, but this model's reference, mistral-common, encodes a message as plain text.

**Fix.** Before rendering, every `[` and `<` of the client's values gets a suffix. Encoding takes only unsuffixed tags as control tokens, and removes the suffix. Escaping only whole tags would miss one that spans two adjacent texts,
and a private-use character would not survive a template's `repr`.

The gateway recognizes such a model by the settings that `publish` writes and by its `[INST]` token, so models that are already published are covered, and so are GGUF files with that vocabulary.

**Cost.** A tag that a client spelled on purpose in a chat message is now text; `/v1/completions` still reads tags.

**Test.** `test_text_of_a_client_never_becomes_a_control_token` in `tests/model/test_tekken.py`, with 400 seeded conversations.
