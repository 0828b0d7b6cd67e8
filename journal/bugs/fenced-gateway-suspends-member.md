# A fenced gateway suspended members for good

**Found by** model-run tests of peers and of histories, by reading. Its delayed write arrived after the adopter had passed the check, and nobody ended that suspension.

**Cause.** Writes of suspensions and disputes required only their own row's revision.

**Fix.** Every batch that closes a writer rewrites the key `ledger/fence`. Before each such write, a gateway reads that key together with its
own head, and waits if it is fenced. The write requires the key's revision. The head's revision was rejected as the condition, because a
busy gateway's own appends would keep failing it.

**Cost.** One more read per write of a suspension or dispute, and one empty key in the store.

**Test.** `test_late_write_of_a_fenced_gateway_suspends_nobody` and `test_fenced_gateway_starts_no_suspension` in `tests/gateway/test_disputes.py`.
