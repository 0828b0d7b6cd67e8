# A stream across `reset-membership` stopped settlement for good

**Found by** a model-run test of the operator's tools. The settler ended with IndexError after every restart, and balances answered 500.

**Cause.** The stream's next record named the revision of its previous one, which the survivor lacked. The ledger tried to move that
record's credit.

**Fix.** The writer counts rollbacks, and a reservation holds the count at its start. After a rollback, no record of that request refers to
an earlier one. The stream continues, and pays for its later tokens. Every append and checkpoint also requires the revision of the rollback
marker, because a head's or summary's revision can recur after lost writes.

**Cost.** One more comparison per append. The stream's lost records stay unpaid, like all credit that the survivor missed.

**Test.** `tests/accounting/test_rollback.py`.
