# Three forms of an exhausted `patternProperties` still failed after a charge

**Found by** a model-run test of [the first fix](schema-exhausted-pattern-properties-fails-after-charge.md). The stream ended with
`NoExtensionBias` if the pattern's only name was just in `required`, was declared in another branch of `allOf`, or was `[+]`.

**Cause.** The check read only the same subschema's `properties`, and took a `+` inside a class for a repetition.

**Fix.** It ignores escapes and classes, and includes `required`. If the schema merges subschemas anywhere, it compares the names of all of them.

**Cost.** With merged subschemas, a finite pattern that matches a name of an unrelated object is refused too.

**Test.** `test_finite_pattern_is_compared_with_every_name_of_its_object` in `tests/model/test_grammar.py`.
