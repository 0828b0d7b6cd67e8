# Receipts that were archived under a slow clock were deleted at its correction

**Found by** a model-run test of request histories. With a retention of 2 days and a coordinator's clock 49 hours slow, both copies of a new
receipt were deleted within 30 s of the correction, and its lookup returned 404.

**Cause.** Expiry waited for the slowest clock, but a catalog page was dated by the archiver's clock alone. A new segment could also move its
page's date back, and so expire the older segments of that page.

**Fix.** A page is dated by the fastest clock of the archiver, the running gateways and the segment's writers. Its date never moves back.

**Cost.** A gateway's clock that is ahead delays expiry by as much, as a coordinator's already did. If every clock is slow together, as on one
machine, the correction cannot be told from a shutdown of that length, and receipts still expire early by that much.

**Test.** `test_receipts_archived_under_a_slow_clock_are_kept_after_its_correction` in `tests/accounting/test_redundancy.py`.
The script on real processes passes.
