# The string `1.10` of an XML tool call arrived as the number 1.1

**Found by** a model-run test of the APIs. So did `True` and `None`, wherever the schema did not declare the parameter in its root `properties`.

**Cause.** The lookup read one path, and took `integer` for `number`. Without a type, any valid JSON is that value.

**Fix.** One walk follows `$ref`, `allOf`, `anyOf`, `oneOf`, `then` and `else`, both to the property and within it, and reads `patternProperties` and `additionalProperties`. A string that `enum` lists stays a string.
An alternative whose constant contradicts an earlier argument is left out, which settles a discriminated union whose tag comes first.

Validating each candidate with jsonschema would be exact, but a client's schema may take seconds, and the parser runs on the event loop and must know a string's type before its first character.

**Cost.** The walk visits at most 4,096 items and 8 patterns per parameter, each pattern for 2 ms. Beyond that, the value is typed by the other alternatives. A reference to an `$anchor` or an `$id` is not followed.

**Test.** `test_composed_schema_gives_an_xml_value_its_type` and `test_any_schema_is_read_with_bounded_work` in `tests/model/test_reply_parser.py`.
