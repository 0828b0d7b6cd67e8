# A literal failed with a normalizing tokenizer

**Found by** the model-run test of the API's clients. An `enum` with the ohm sign under an NFC normalizer, or with an
added token such as `<table>`, failed in the middle of a charged stream.

**Cause.** llguidance encoded forced text with the model's tokenizer, which changed it, and took every added `<...>`
token for a special one.

**Fix.** That of [special tokens in literals](schema-literal-becomes-special-token.md).

**Cost.** As there.

**Test.** `test_schema_is_enforced` in `tests/model/test_grammar.py`, whose tokenizer normalizes. The reproduction on
separate processes now passes.
