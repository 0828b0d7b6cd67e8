# A repeated `transfer_id` paid twice

**Found by** model-run tests of the ledger and of clients' histories. A batch of 300 transfers from one account, run again with the same
IDs, moved all its credit again.

**Cause.** An account's latest 256 IDs shared one key, and an older ID counted as new. Each repeat evicted the ID that was repeated next.

**Fix.** Each source and ID has a key of its own, written in the transfer's transaction and never deleted, as for grants. The lists of format
version 2 are still read, so the 256 IDs that they hold stay used; IDs that they had already dropped cannot be recovered.

The same promise failed in a second way: a repeat got 404 if the recipient's last key had been deleted meanwhile, although the credit had
moved. That held for grants too. The check for an unknown recipient now applies only to a new ID.

**Rejected.** Expiring IDs after a period would still pay a late repeat twice.

**Cost.** The store grows by one key per transfer with an ID. To bound that, an account may use 100,000 IDs, which takes six days at the
highest permitted rate. Past that, it can transfer without an ID, or through an admin. A transfer or grant with an ID makes one more read.

**Tests.** In `tests/accounting/test_transfers.py`: `test_repeated_batch_of_transfers_moves_nothing`
and `test_account_past_its_limit_of_ids_can_repeat_them_and_transfer_without_one`. In `tests/upgrade/test_ledger_migration.py`:
`test_released_transfer_is_not_repeated_during_or_after_the_migration`. In
`tests/e2e/test_accounts.py`: `test_repeated_transfer_and_grant_succeed_after_the_recipient_lost_its_key`. The script on real processes passes.
