# Text parts were joined for templates that read them

**Found by** a model-run test of the clients. With Gemma 3's loop, the prompt and the answer differed from AutoTokenizer's.

**Cause.** The gateway always joined a message's parts with newlines.

**Fix.** The worker renders the conversation with a marker in each part. A message keeps its parts if the template prints them all as text,
and is joined otherwise, since transformers would then fail, drop text or print Python's list.

**Cost.** A second rendering for requests that have parts.

**Test.** `test_client_message_is_rendered_as_by_transformers` and the next test in `tests/api/test_tokenizer_differential.py`.
