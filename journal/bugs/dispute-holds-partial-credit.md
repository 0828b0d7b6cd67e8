# A dispute held only part of its job's credit

**Found by** a model-run review of the fixes to credit. A wrong, disputed job of a slowly read stream showed 1,503 as voided, but 147 was refunded and the
cheater kept the rest.

**Cause.** [The dispute](suspension-after-lost-spool.md) was written once, from the record that had started the check or from the job's expected credit.

**Fix.** An open check follows its job's later records, and its owner rewrites the dispute within a second of each change.

**Cost.** One write per change.

**Tests.** `test_dispute_follows_the_records_of_its_job` in `tests/gateway/test_disputes.py`. The script on real processes passes.
