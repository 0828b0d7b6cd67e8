# A stop string's prefix turned a tool call into content

**Found by** a model-run test of the clients. With `stop: [".\n"]`, the reply `Let me check.[TOOL_CALLS][...]` had no call.

**Cause.** The detokenizer withheld the full stop across the special tag, so the parser located the tag before it, and found no JSON there.

**Fix.** The tag's index includes the text that the detokenizer withholds.

**Cost.** None.

**Test.** `test_call_follows_text_and_a_special_token` in `tests/api/test_chat_formats.py`. The script on real processes passes.
