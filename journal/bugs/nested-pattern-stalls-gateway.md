# One tool schema stalled a gateway, and took gigabytes

**Found by** a model-run review of the fix for XML argument types. With 20 nested `(...)+` in a `patternProperties` pattern, one request stalled a gateway for 3.2 s and took it to 1,789 MiB; each level doubles that. A pattern of 200 `[` got 500. No release had this.

**Cause.** The pattern is compiled on the event loop, and `regex` unrolls a repetition into one copy more than its minimal count. The size estimate counted only `{n}`, as n copies.

**Fix.** The estimate counts n + 1 copies, also for `+`. A pattern with inline flags, or one that exceeds the recursion limit, is treated like a malformed one: its schema is one candidate for the type.

**Test.** `test_pattern_that_expands_is_not_compiled` in `tests/model/test_reply_parser.py`.
