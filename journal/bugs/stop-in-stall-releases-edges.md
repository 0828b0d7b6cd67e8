# A gateway that stopped during a store stall released the edges of its late record

**Found by** a design review, and reproduced by a model-run test of suspected losses. The store applied a drawn, skipped job's record after
the gateway had given up. The members had deleted the edges, so the check was excused and the wrong job was paid.

**Cause.** Billing treated every failed commit as never written, including one whose transaction had timed out.

**Fix.** The writer raises `CommitUnknownError` for a record that is in a transaction. After that, or a cancellation, billing neither
releases the edges nor checks an earlier record, since that check would end by releasing them. It writes no further record of the request.

**Cost.** If the record was in fact lost, the edges stay in the members' spools until they expire.

**Test.** `test_edges_of_a_record_with_an_unknown_outcome_are_not_released` in `tests/api/test_billing.py`. The script on real processes
passes: the member is convicted, and its job is voided.
