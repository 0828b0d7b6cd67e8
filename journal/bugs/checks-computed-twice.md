# Slow replicas compute some checks twice

**Open.** **Found by** the measurement of [an earlier fix](replica-overload-repeats-checks.md), at 1.19 jobs per check. Reproduced on the virtual clock: three replicas that are 10 times slower
than usual, at half of their capacity, computed 173 jobs for 124 checks. No verdict changes.

**Cause.** A late call moves to a holder without a backlog, and `WithdrawJob` removes only a job that has not started. Replays and span checks are never withdrawn.

**Rejected.** Leaving a started job where it is: one slow replica would then hold its members' windows, which `test_checks_leave_a_faulty_replica` forbids.

**Left to try.** Judge lateness against the replicas' measured speed, and cancel a batch between its jobs.

**Test.** `test_slow_replicas_compute_each_check_about_once` in `tests/gateway/test_replica_overload.py`, an expected failure.
