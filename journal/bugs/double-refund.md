# A refunded 503 was refunded again at a conviction

**Found by** reading, and reproduced by a model-run test of clients' histories. A store stall gave a 503, the record was applied late and
refunded, and the members were then convicted. The requester ended 412 above its grant.

**Cause.** The refund was a grant from the treasury. The job stayed pending, with the requester as its payer.

**Fix.** The late record is reversed: the job's credit, its entry in the payer index and the charge all become 0. A reversal skips a job
that is already voided. `disconnect-during-commit.md` has the design and its cost. The members are no longer paid for that answer, like any other that fails.

A disputed job's refund bypasses the payer index, and comes from its open check. That check therefore has credit 0 after a reversal, and names
the treasury until the charge is confirmed.

**Test.** `test_provisional_charge_stands_only_if_its_answer_was_sent` in `tests/accounting/test_open_requests.py` convicts before and after
the reversal. The script on real processes passes.
