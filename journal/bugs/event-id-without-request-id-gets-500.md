# An incomplete `Last-Event-ID` got 500

**Found by** a model-run test of earlier fixes.

**Cause.** A position without the ID `r` left the response without a request ID.

**Fix.** It gets 400, which names the missing ID.

**Test.** `test_malformed_headers_are_refused` in `tests/api/test_holds.py`.
