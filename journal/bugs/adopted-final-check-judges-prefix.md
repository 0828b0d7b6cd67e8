# An adopted check judged only a prefix of its job

**Found by** a model-run test of recent fixes. After a gateway's pause during a stream and a rolling restart, a drawn member that had faked
its last 100 of 703 positions passed, and was paid.

**Cause.** One adoption can hold a provisional check of one block and the final check of another. All checks of a ticket got the first one's
receipts, here of 110 positions. The code at e11171c has the same mistake.

**Fix.** Checks share their evidence only if their receipts are equal.

**Cost.** Such checks fetch their edges separately.

**Test.** `test_adopted_checks_of_one_ticket_each_use_the_receipts_of_their_record` in `tests/gateway/test_late_commits.py`. The script on
real processes passes.
