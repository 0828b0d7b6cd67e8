# `strict` on a tool was dropped under `tool_choice: "auto"`

**Found by** a model-run test of the clients. The SDK's `parse()` raised on arguments outside the schema, after status 200.

**Cause.** Only a required call, or a reply with `response_format`, has a grammar.

**Fix.** Otherwise a limited worker validates a strict tool's call before it is sent. A reply with an invalid call is content, like any
other text that is not a valid call. The first fix refused `strict` with `auto`; a model-run test showed that this left the SDK's `parse()`
no way to work, so it was replaced.

**Cost.** jsonschema is now a dependency. A schema that it cannot use, or not within 1 s, is an error after the generation. `format` is not
validated.

**Test.** `test_strict_call_follows_its_schema` and the next test in `tests/api/test_chat_formats.py`.
