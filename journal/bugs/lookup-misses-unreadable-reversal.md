# A lookup showed a charge that had been reversed

**Found by** a model-run test of histories, by reading. The balance was right.

**Cause.** If a newer archive segment was unreadable, the search distrusted an older interim record, but not an older provisional one.

**Fix.** It distrusts both, the latter only if the writer has reversed any charge since the request began.

**Cost.** Such a lookup gets 503 until the segment is readable, even if its own charge stands.

**Test.** `test_lookup_shows_no_charge_whose_reversal_is_in_an_unreadable_segment` in `tests/accounting/test_open_requests.py`.
