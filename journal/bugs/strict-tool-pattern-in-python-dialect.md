# A strict tool's patterns were read in Python's dialect

**Found by** a model-run test of the clients. `"main\n"` passed `^[a-z]+$`, and the SDK's `parse()` raised after status 200.

**Cause.** Python's `$` also matches before a final newline, and its `\d`, `\w` and `\b` cover Unicode. `patternProperties`, and any pattern
behind a `$ref` to a root with `$schema`, still went to `re`.

**Fix.** Every pattern is translated to ECMA-262's meaning. On 26,584 random patterns with 30 strings each, the result equalled V8's. A
pattern that does not compile gets 400 before any work. An ECMA-262 engine was not used, because it would refuse Pydantic's `(?i)` and
`(?P<name>)`.

A model-run test of this fix got 400 for `\u{1F600}`, `\k<name>`, `\cJ` and a literal `{id}`. They are now translated too.

**Cost.** `\w` no longer admits a letter such as é, which a required call could not hold either. `unevaluatedProperties` still reads
`patternProperties` with `re`.

**Test.** `test_patterns_of_a_strict_tool_follow_ecma_262` in `tests/api/test_chat_formats.py`. The script on real processes passes.
