# An exhausted name pattern in rare syntax still fails after a charge

**Found by** a model-run test of [the third fix](bug-schema-dead-end-in-other-regex-dialect.md), with `^[[:digit:]]$`, `^a()*$` and `^a{1, 1}$`.
The stream ends with `NoExtensionBias`; no invalid answer is reported as complete.

**Cause.** The check reads a pattern as Python does, and takes every `*` for an infinite language.

**State.** Open after three fixes that each covered more syntax. Untried: asking llguidance whether the pattern matches any name but the declared ones.

**Test.** `test_exhausted_pattern_in_rare_syntax_is_refused` in `tests/model/test_grammar.py`, an expected failure.
