# A call that the model only drafted was delivered

**Found by** a model-run test of the clients. A scripted Qwen3 reply drafted `pay(500)` inside `<think>`, and then called `pay(50)`. The
client got both, or only the first.

**Cause.** The parser searched the reasoning too.

**Fix.** Text up to the first `</think>` outside a call is content, and so is a reply that opens `<think>` and never closes it.

**Cost.** If the prompt opened the reasoning and `max_tokens` ends it, a draft is still read as a call, with `finish_reason: "length"`.

**Test.** `test_call_in_the_reasoning_is_content` in `tests/api/test_tool_calls.py`. The script on real processes passes.
