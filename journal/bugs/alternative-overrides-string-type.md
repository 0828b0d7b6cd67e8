# A string argument became a number because of another branch of its schema

**Found by** a model-run review of the fix for XML argument types. `1.10` arrived as `1.1` although its property has `type: string`. No release had this.

**Cause.** `if` is not evaluated, and an alternative that does not describe a property is skipped. So the `null` of a `then` or of one `anyOf` branch was intersected with `string`, and no type was left.

**Fix.** A restriction that would leave no type is skipped. The property's own schema comes first.

**Test.** `test_composed_schema_gives_an_xml_value_its_type` in `tests/model/test_reply_parser.py`.
