# A call that the model only drafted was delivered

**Superseded in part:** the draft now arrives as [reasoning](../reply-parsing.md), and not as content.

**Found by** a model-run test of the clients. A scripted Qwen3 reply drafted `pay(500)` inside `<think>`, and then called `pay(50)`. The
client got both, or only the first.

**Cause.** The parser searched the reasoning too.

**Fix.** Text up to the first `</think>` outside a call is content, and so is a reply that opens `<think>` and never closes it.

A model-run test of this fix still got a draft when the prompt had opened the reasoning and `max_tokens` ended it, so the end of the prompt counts too
(`test_prompt_may_open_the_reasoning`). Only the text after its last special token does: another test turned a call into content with a user's `<think>`.

**Cost.** A model that never closes its reasoning makes no call.

**Test.** `test_call_in_the_reasoning_is_reasoning` in `tests/model/test_reply_parser.py`. The script on real processes passes.
