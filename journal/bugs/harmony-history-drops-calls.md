# gpt-oss's prompt omitted some tool calls

**Found by** a model-run test of the clients, by rendering histories. A call without a result was dropped unless it was the first, and calls with one ID collapsed into the last.

**Cause.** The template renders one call per message. The others were kept in a dictionary by ID, and written only before a result with that ID.

**Fix.** Each result takes the first unanswered call with its ID, or else the next one that no result names. Calls without a result come first.

**Test.** `test_harmony_history_has_each_call_before_its_result` in `tests/model/test_chat_prompt.py`.
