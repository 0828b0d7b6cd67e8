# A second call after text became content

**Found by** a model-run test of the clients.

**Cause.** The parser remembered only the first start tag that is a special token, such as Mistral's `[TOOL_CALLS]`.

**Fix.** It remembers each one.

**Cost.** None.

**Test.** `test_every_special_tag_begins_a_call` in `tests/api/test_tool_calls.py`.
