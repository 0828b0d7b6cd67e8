# A long job's interim credit counted as stake in its own draw

**Found by** a model-run review of the audits, and reproduced with the production auditor and ledger on a virtual clock. A new member's first job, with
an interim record, was drawn with probability 0.51 instead of 1.

**Cause.** Probation draws a job worth `c` with probability `c / (S + c)`, where `S` is what a conviction takes besides that job. `S` was the member's pending
credit in the ledger, which includes the job's own interim records. So skipping a long first stream paid in about half of the cases, and risked nothing.

**Fix.** The ledger counts the credit of running requests apart, and a standing excludes it.

**Failed first.** The draw subtracted only the job's own records. A model-run review then ran six first streams at once: each was stake for the others, and a third
of the cheaters kept all their credit. Its script on real processes now passes.

**Cost.** One field per settlement batch in ledger version 3. A new member's concurrent first streams are all drawn.

**A related observation.** Each interim record compares the same provisional draw with the current rate. So a stream's provisional check ends if other jobs
end the member's probation meanwhile. That is correct: the stake then exists, and the rate never falls below the one that P4 needs.

**Test.** `test_interim_credit_is_no_stake_until_its_job_has_its_final_draw` in `tests/gateway/test_checks.py`.
