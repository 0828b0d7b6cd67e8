# A JSON answer that described a tool became a call of it

**Found by** a model-run test of the clients. A scripted Qwen reply listed its tools as JSON, and the client got a call of `delete_account`.

**Cause.** Llama's untagged format applied to every model, and a call's other keys were ignored.

**Fix.** If the template tags its calls, untagged JSON is content, unless a grammar wrote it. An object with `description` and `parameters`
is a definition in every format.

**Cost.** A model that omits its tag makes no call.

**Test.** `test_untagged_json_is_a_call_only_in_that_format` in `tests/api/test_chat_formats.py`. The script on real processes passes.
