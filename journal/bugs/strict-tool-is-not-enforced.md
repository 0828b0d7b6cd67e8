# `strict` on a tool was dropped under `tool_choice: "auto"`

**Found by** a model-run test of the clients. The SDK's `parse()` raised on arguments outside the schema, after status 200.

**Cause.** Only a required call, or a reply with `response_format`, has a grammar.

**Fix.** Otherwise a limited worker validates a strict tool's call before it is sent. A reply whose call is not shown to be valid is
content, like any other text that is no valid call. A malformed schema gets 400 before any work. Model-run tests broke two earlier fixes.
Refusing `strict` with `auto` left the SDK's `parse()` no way to work. The first validation used binary floats and Python's `re`, which
rejected valid calls, and its errors quoted the arguments of an unpaid answer.

The check of the schemas then refused 64 tools of 20 parameters at its limit of 1 s. Its results are now kept, and the limit is 5 s.

**Cost.** jsonschema and regex are now dependencies. `format` is not validated.

**Test.** `test_strict_call_follows_its_schema` and the next two tests in `tests/api/test_chat_formats.py`.
