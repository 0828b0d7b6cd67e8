# A running job's credit settled before its draw

**Found by** model-run tests of the ledger and of clients' histories. A stream outlasted 2,000 other jobs of its members. Its job went from
`settled` to `pending` to `voided`; of 4,166 voided, 1,262 was refunded, and the convicted member kept the rest.

**Cause.** Each record put only its added credit into the current settlement batch, and nothing held that batch. A lookup reported the
whole job by its newest record.

**Fix.** A record names the revision of its predecessor, and moves the job's whole credit, with its payers, to the current batch. A batch
with a job of an interim record does not settle, and a job counts toward the 2,000 of earlier ones only at its final record.

A crashed gateway writes no final record, so the hold ends 10 minutes after the batch's last job, once its member has
[no adopted provisional check](open-check-holds-other-members.md).

**Rejected.** A hold alone: the early part would settle at the final record, while the lookup shows the whole job as pending. A list of running
tickets in the checkpoint: by arithmetic, 7,200 streams would add 4 MB to each. Ending the hold at the fence: a paused gateway continues its streams.

**Cost.** Ledger format version 3. After a gateway's crash, the members of its streams settle up to 10 minutes late, and longer while
their own provisional checks are open.

**Remainder.** A gateway that is cut off for more than those 10 minutes, and then returns, may find the early part settled after its
provisional draw. It pays the rest separately, and the lookup shows the state of that rest.

**Tests.** The first three of `tests/accounting/test_open_requests.py`. The script on real processes passes.
