# The OpenAI SDK's stream helper never reported a tool call as done

**Found by** a model-run test of clients: no `tool_calls.function.arguments.done` event for 3 calls, and no error.

**Cause.** The calls and `finish_reason` shared an event. The SDK handles `finish_reason` before it registers that event's calls.

**Fix.** `finish_reason` follows in an event of its own. Events without text have `content: null` if the request has tools, so that the helper's
message equals the buffered one, whose content is null.

**Cost.** One more event per choice with calls.

**Test.** `test_stream_helper_reports_each_tool_call_as_done` in `tests/api/test_choices.py`, through the SDK. The script on real processes passes.
