# A gateway whose whole log was lost left a gap in it

**Found by** a model-run test of the operator's tools. After `reset-membership`, settlement and `check-ledger` failed for ever.

**Cause.** Without a stored head, the gateway claimed its log from the head in its memory, so batch 1 never existed.

**Fix.** An absent head starts the log at sequence 0.

**Cost.** None.

**Test.** `test_gateway_whose_whole_log_was_lost_starts_it_again` in `tests/accounting/test_rollback.py`.
