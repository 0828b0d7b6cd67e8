# Tool arguments' numbers were rounded, or the call was lost

**Found by** a model-run test of clients. `1234567890123456789.25` arrived as `1.2345678901234568e+18`. With `1e400`, the required call came back
as content.

**Cause.** The arguments were decoded to floats and encoded again, and infinity cannot be encoded.

**Fix.** `arguments` is the model's own text. The parser finds its ends, and checks that it is a JSON object.

**Cost.** None. Whitespace and escapes are now the model's too.

**Test.** `tests/model/test_reply_parser.py`, which includes a seeded property test. The script on real processes passes.
