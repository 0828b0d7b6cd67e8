# A streamed draft of a call displaced the real one

**Found by** a model-run test of the clients. With `parallel_tool_calls: false`, the model wrote a call, a lone `</think>` and another call. Only the unclosed draft was sent.

**Cause.** The rejected draft still counted toward the limit of one call.

**Fix.** Rejected streamed calls are counted apart.

**Cost.** None.

**Test.** `test_streamed_draft_does_not_count_toward_the_limit_of_calls` in `tests/model/test_reply_parser.py`.
