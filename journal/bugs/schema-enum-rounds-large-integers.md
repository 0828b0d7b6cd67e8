# Large numbers of a schema were rounded

**Found by** the model-run test of the API's clients. An `enum` of 64-bit IDs gave an ID that it did not list, with
`finish_reason: "stop"`.

**Cause.** llguidance holds numbers as float64. Bounds had the same fault, and an exclusive bound of 1 allowed
0.99999999999999999999, which clients parse as 1.

**Fix.** `model/json_schema.py` refuses a `const` or `enum` number that llguidance cannot reproduce, and moves inexact
and exclusive bounds inward by their 15th digit. Reading llguidance's source gave the other rewrites there:
`additionalItems`, February 29, leap seconds, and `\u` escapes, with which an additional property could repeat a
declared one.

**Cost.** Such an `enum` gets 400; strings can hold the IDs. Values within the 15th digit of such a bound are never
generated. Answers have no `\u` escapes, so a literal with another control character than `\b\f\n\r\t` gets 400.

**Test.** `test_inexact_schema_is_refused`, `test_schema_is_enforced` and the seeded
`test_random_schema_is_refused_or_gives_valid_outputs` in `tests/model/test_grammar.py`, whose oracle is the jsonschema
package. The same generator gave no invalid output in about 21,000 schemas. The reproduction on separate processes now
passes.
