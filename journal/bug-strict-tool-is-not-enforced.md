# `strict` on a tool was dropped under `tool_choice: "auto"`

**Found by** a model-run test of the clients. The SDK's `parse()` raised on arguments outside the schema, after status 200.

**Cause.** Only a required call, or a reply with `response_format`, has a grammar.

**Fix.** Otherwise `function.strict` gets 400. Enforcing it needs a grammar for free text and for each model's own call format, which is a
feature.

**Cost.** A conflict: clients that always set `strict` worked whenever the model kept to the schema. They must now omit it, or require a
call.

**Test.** `test_strict_tool_is_refused_unless_a_grammar_enforces_it` in `tests/api/test_chat_formats.py`.
