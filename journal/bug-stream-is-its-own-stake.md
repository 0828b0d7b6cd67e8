# A long job's interim credit counted as stake in its own draw

**Found by** a model-run review of the audits, and reproduced with the production auditor and ledger on a virtual clock. A new member's first job, with
an interim record, was drawn with probability 0.51 instead of 1.

**Cause.** Probation draws a job worth `c` with probability `c / (S + c)`, where `S` is what a conviction takes besides that job. `S` was the member's pending
credit in the ledger, which includes the job's own interim records. So skipping a long first stream paid in about half of the cases, and risked nothing.

**Fix.** The draw subtracts the job's recorded credit from the ledger's standing.

**Cost.** A standing that is older than the job's records is reduced too, so the rate can be slightly higher than needed.

**A related observation.** Each interim record compares the same provisional draw with the current rate. So a stream's provisional check ends if other jobs
end the member's probation meanwhile. That is correct: the stake then exists, and the rate never falls below the one that P4 needs.

**Test.** `test_interim_credit_of_a_job_is_no_stake_in_its_own_draws` in `tests/gateway/test_checks.py`.
