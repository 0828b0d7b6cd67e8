# A second call after text became content

**Found by** a model-run test of the clients.

**Cause.** The parser remembered only the first start tag that is a special token, such as Mistral's `[TOOL_CALLS]`.

**Fix.** It remembers each one.

**Cost.** None.

**Test.** `test_text_may_surround_a_call_whose_tag_is_a_special_token` in `tests/model/test_reply_parser.py`.
