# The end of a remainder closed the final check that had replaced it

**Found by** a model-run review of [an earlier fix](returned-suspension-has-no-owner.md), and reproduced with the production auditor and ledger on a virtual
clock. A remainder had returned to the gateway of its running job, and its suspensions ended while the job's final record was committed. The ledger closed the
final check as excused. That check then held no credit, and a crash would have left it without an adopter.

**Cause.** A remainder and the final check have the same ID. The writer applied a queued resolution to whichever check had that ID at the next batch. A remainder
also runs until the final check starts, which for a buffered answer is after it is sent.

**Fix.** A record that opens a check discards the queued resolution of the one that it replaces. The remainder of a running job closes nothing once the job's final
check is open.

**Cost.** None.

**Tests.** `test_suspension_check_that_ends_during_the_final_commit_does_not_close_the_final_check` and
`test_suspension_check_that_ends_before_the_final_check_starts_does_not_close_it` in `tests/gateway/test_adopted_checks.py`.
