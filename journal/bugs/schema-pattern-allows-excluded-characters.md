# A pattern's excluded characters appeared

**Found by** the model-run test of the API's clients. With `^[^/\\]+$`, the answer held backslashes.

**Cause.** When a class has all control characters, llguidance's JSON quoting adds every two-character escape, `\\` and
`\"` included. It also reads Rust's dialect, where `.`, `\s` and nested classes differ from ECMA-262.

**Fix.** `model/json_pattern.py` removes from every class the control characters that an answer cannot spell anyway,
which avoids that branch. Each class becomes the intersection of its meanings in ECMA-262, Python and Rust, so Zod,
jsonschema and Pydantic all accept the result. `patternProperties` follows ECMA-262 alone, because its complement
matters too.

**Cost.** `\W` no longer generates non-ASCII letters. The flags `x` and `u`, and `&&` or `--` in a class, get 400.

**Test.** `test_schema_is_enforced` and the seeded property test in `tests/model/test_grammar.py`. The reproduction on
separate processes now passes.
