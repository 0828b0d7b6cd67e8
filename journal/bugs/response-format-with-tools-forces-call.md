# With tools and a schema, every reply was a call

**Found by** the model-run test of the API's clients. With `tool_choice: "auto"` and `response_format`, the model could
never answer.

**Cause.** A call began with one lexeme, `{"name": "f", "arguments": `. llguidance's lexer is greedy, so after `{"` it
had dropped the content's `{`.

**Fix.** A call begins with the lexemes of any JSON object.

**Cost.** None.

**Test.** `test_content_and_tool_call_are_both_allowed` in `tests/model/test_grammar.py`. The reproduction on separate
processes now passes.
