# Answers failed patterns that only Rust reads as a quantifier or class

**Found by** a model-run test of the clients. `^\d{1, 3}$` and `^[[:alpha:]]{3}$` ended with `stop`, and jsonschema refused the answers.

**Cause.** The translation passed this syntax to llguidance unchanged. ECMA-262 and Python read it as literals.

**Fix.** It gets 400, as do repeated quantifiers, which Python reads as possessive. Three older test cases that used the syntax now expect
this refusal, or use `[0-9]`.

**Cost.** Such schemas need `{1,3}` or `[A-Za-z]`.

**Test.** `test_pattern_that_only_rust_reads_so_is_refused` in `tests/model/test_grammar.py`.
