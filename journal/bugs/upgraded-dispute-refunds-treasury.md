# A dispute from a suspension of ledger version 2 refunded the treasury

**Found by** a model-run test of the operator's tools. A member was suspended under e11171c, and became disputed after the upgrade. Once its other
credit had settled, a conviction refunded the disputed job to the treasury instead of its requester.

**Cause.** A carried check of ledger version 2 has no payer, record revision or request ID, so they default to the treasury and 0. The dispute copies them.
It affects one job per suspension that is open at the upgrade, and no credit is created or destroyed.

**Fix.** The settler searches the member's history for the job, once and in the background (`accounting/dispute_payers.py`). Until it has the payer, none of that
member's credit settles, so a conviction meanwhile refunds through the payer index. The readmission does not wait. A job that an earlier release already holds gets its payer too.

**Rejected.**

Design | Why not
---|---
The check's owner finds the record in the member's history. | The check names no revision, so this searches the member's whole archive. An honest member's readmission, due after 30 s, would wait for the archive hosts, or need a second path that corrects a held job's payer.
The migration adds the payer. | The check is in a gateway's log, and batches keep their version. It would need a new table, and the same search.
The settler takes the payer from the payer index. | The index has totals per settlement batch, and no tickets.

**Test.** `test_dispute_from_a_suspension_of_ledger_version_2_refunds_the_requester` in `tests/gateway/test_disputes.py`.
