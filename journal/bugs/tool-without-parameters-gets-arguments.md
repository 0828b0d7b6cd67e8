# A tool without parameters got arguments

**Found by** the model-run test of the API's clients. A required call of a tool that omits `parameters` had invented
arguments.

**Cause.** The missing schema became `{}`, which allows any object.

**Fix.** A missing or empty `parameters` allows only `{}`.

**Cost.** None.

**Test.** `test_tool_without_parameters_gets_no_arguments` in `tests/model/test_grammar.py`. The reproduction on
separate processes now passes.
