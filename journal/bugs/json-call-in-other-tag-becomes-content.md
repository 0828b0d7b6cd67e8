# JSON calls in an unknown tag arrived as content

**Found by** a model-run test of the clients.

**Cause.** The check of a template only looked for a call's JSON, and not for what precedes it, such as Nemotron's `<TOOLCALL>`.

**Fix.** The JSON must follow a tag that the parser knows, or begin the reply. Otherwise `auto` gets 400.

**Cost.** Such models need `required` or a function's name.

**Test.** `test_json_calls_are_refused_after_an_unknown_tag` in `tests/api/test_chat_formats.py`.
