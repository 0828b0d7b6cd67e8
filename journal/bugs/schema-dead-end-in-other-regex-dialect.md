# An exhausted name pattern in syntax that Python lacks failed after a charge

**Found by** a model-run test of [the second fix](schema-dead-end-survives-pattern-check.md), with `^(?<key>a)$`, `^\u{61}$` and `\Aa\z`.

**Cause.** The check accepted a pattern that Python cannot compile, and knew only the anchors `^` and `$`.

**Fix.** Such a pattern is assumed to match every declared name. `\A` and `\z` are anchors.

**Cost.** A finite pattern in that syntax, such as `^\p{L}$`, gets 400 beside any declared name.

**Test.** `test_finite_pattern_is_compared_with_every_name_of_its_object` in `tests/model/test_grammar.py`.
