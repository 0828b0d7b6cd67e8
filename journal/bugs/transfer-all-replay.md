# A transfer of `all` that moved nothing did not use its ID

**Found by** a model-run test of clients' histories. `all` from an empty account returned `credit: 0`. After a grant of 5,000, the same
request moved 5,000.

**Cause.** `transfer_credit` returned before it recorded the ID.

**Fix.** A transfer with an ID is recorded whatever it moves. A refusal (402, 429) still records nothing, so its ID can be used later.

**Cost.** Such a transfer is a store write, and counts towards the limit of one in 5 s.

**Test.** `test_transfer_of_all_that_moved_nothing_uses_its_id` in `tests/accounting/test_transfers.py`. The script on real processes passes.
