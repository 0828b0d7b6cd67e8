# `minProperties` counted a repeated name

**Found by** the model-run test of the API's clients. An answer reached `minProperties` by repeating a name.

**Cause.** A context-free grammar cannot make free names differ.

**Fix.** A schema whose `minProperties` exceeds its `required` names by two or more gets 400.

**Cost.** Such schemas are refused.

**Test.** `test_inexact_schema_is_refused` in `tests/model/test_grammar.py`. The reproduction on separate processes now
passes.
