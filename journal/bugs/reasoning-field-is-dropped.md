# A message's `reasoning` or `thinking` never reached the template

**Found by** a model-run test of the clients.

**Cause.** Only `reasoning_content` was read; transformers takes all three.

**Fix.** They are aliases, with transformers' precedence.

**Cost.** None.

**Test.** `test_client_message_is_rendered_as_by_transformers` in `tests/api/test_tokenizer_differential.py`.
