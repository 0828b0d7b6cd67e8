# A failed tool result looked successful to the model

**Found by** a model-run test of the APIs. `status`, `clear_at` and a message's `output_config` were dropped with status 200.

**Cause.** Messages and blocks accept unknown fields, because clients send their annotations back, and nobody had compared those with the SDK.

**Fix.** `status: "failed"` equals `is_error`. `status: "running"`, `clear_at`, `output_config` and `toolset_name` are refused by name unless they have no effect.

**Cost.** None.

**Test.** `tests/api/test_sdk_fields.py` walks the SDKs' request types, and fails for any dropped field that it does not list. `test_model_sees_that_a_tool_has_failed` is in `tests/api/test_agent_apis.py`.
