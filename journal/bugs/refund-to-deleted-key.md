# A refund stayed in the account of a deleted limited key

**Found by** a model-run test of clients' histories. A conviction refunded the key's own account, which no key could spend.

**Cause.** Deleting the key moved its credit once, and forgot its owner.

**Fix.** The deletion records the owner in the table `closed_accounts`. The settlement leader transfers the account's credit whenever a checkpoint
shows that more has reached it. Deriving the owner from the account's name was rejected: an operator may grant to a name of that form.

**Cost.** One row per deleted limited key, for ever. A key that an earlier release deleted has no row; `shardex transfer --from` moves its credit.

**Test.** `test_owner_receives_the_allowance_and_the_refund_of_a_closed_account` in `tests/accounting/test_lost_credit.py`. The script on real
processes passes.
