# With `response_format`, a strict tool's call was not validated

**Found by** a model-run test of the clients. With `json_object`, a call with `amount` 5000 was delivered although its `maximum` was 100.

**Cause.** The grammar allows content or a valid call, and an invalid call is valid content. The parser read it as a call, and validation
was skipped for every request with a grammar.

**Fix.** Validation is skipped only for a required call. A reply that fails it is content, which the grammar has enforced.

**Cost.** One validation per call. A malformed schema of a strict tool gets 400 with `response_format` too.

**Test.** `test_json_content_that_reads_as_a_call_is_validated` in `tests/api/test_chat_formats.py`. The script on real processes passes.
