# Tool calls arrived as content

**Superseded:** XML calls are now [parsed](../reply-parsing.md).

**Found by** the model-run test of the API's clients. With `tool_choice: "auto"`, no call arrived from a model that
named `<tool_call>` in its reasoning, wrote text before Mistral's `[TOOL_CALLS]`, or wrote Qwen3-Coder's XML.

**Cause.** The parser took the first tag for a call, never saw a special token, and reads only JSON.

**Fix.** A call begins at a tag that JSON follows, or at a special start token. For other formats, the gateway renders
one call with the model's template, and refuses `auto` unless the result is JSON. Parsing XML would need each
parameter's type, which is a feature.

**Cost.** Such models need `required` or a function's name, whose grammar writes JSON. A template that does not render
earlier calls shows no format, and is assumed to use JSON.

**Test.** `test_text_beside_a_call_is_content` in `tests/model/test_reply_parser.py`, and `tests/api/test_chat_formats.py`. The
reproduction passes after one change: its XML reply comes from a model whose template writes XML, and gets 400.
