# A member could end over 400 jobs past its open check

**Found by** the audit simulation, not on real processes. With two gateways, 100 `short` requests/s and a self-paid stake, a withholding pair ended 409 jobs
after its drawn skip, in 1 of 40 runs. The simulation of e11171c gives 411 for the same seed. Promise P4 assumes at most 400.

**Cause.** Another gateway counted a member's jobs only from the report that the check was overdue, which follows the wait for its batch.

**Fix.** A report has each check's age, and the receiver counts the jobs that it has ended since toward its share of the 400. The same 40 runs give at most 282.

**Cost.** A gateway keeps the last 400 end times of each member. In `python -m benchmarks.audit_policy load --count 4`, diverted routes changed only with
slow verdicts, from 22.88% to 22.91%.

**Superseded** by [claims](../claims.md): one scheduler now counts all of a member's jobs.

**Tests.** `test_old_scheduler_that_stops_renewing_its_running_jobs_limits_the_new_one` in `tests/gateway/test_moved_members.py`, and
`test_window_holds_through_moves_and_takeovers` in `tests/audit/test_simulation.py`.
