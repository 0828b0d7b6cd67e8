# A member could end over 400 jobs past its open check

**Found by** the audit simulation, not on real processes. With two gateways, 100 `short` requests/s and a self-paid stake, a withholding pair ended 409 jobs
after its drawn skip, in 1 of 40 runs. The simulation of e11171c gives 411 for the same seed. Promise P4 assumes at most 400.

**Cause.** Another gateway counted a member's jobs only from the report that the check was overdue, which follows the wait for its batch.

**Fix.** A report has each check's age, and the receiver counts the jobs that it has ended since toward its share of the 400. The same 40 runs give at most 282.

**Cost.** A gateway keeps the last 400 end times of each member. In `python -m benchmarks.audit_policy load --count 4`, diverted routes changed only with
slow verdicts, from 22.88% to 22.91%.

**Tests.** `test_jobs_that_another_gateway_ends_before_a_check_is_reported_count_toward_the_limit` in `tests/gateway/test_checks.py`.
