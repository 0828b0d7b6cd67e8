# A date with a `pattern` could be February 29 of any year

**Found by** a model-run test of the fixes to answers. `format: "date"` beside a `pattern` gave "2023-02-29" with `finish_reason: "stop"`.

**Cause.** The pattern that corrects llguidance's formats was added only to a schema without one.

**Fix.** Otherwise it is added through `allOf`.

**Cost.** None.

**Test.** A case of `test_schema_is_enforced` in `tests/model/test_grammar.py`. The script on real processes passes.
