# A suspended member that moved to another cell was never judged

**Found by** a model-run test of clients' histories. Placement moved an honest suspended member, which then returned with its edges and stayed suspended.

**Cause.** The gateway that owned the check could fetch edges only from members that were connected to it.

**Fix.** It [fetches them through any gateway](check-adopted-by-other-cell.md) that the member is connected to.

**Cost.** None beyond that fix.

**Tests.** `test_suspended_member_that_moves_to_another_scheduler_is_judged` in `tests/gateway/test_adopted_checks.py`. The script on real processes passes, in a
form that requires the cheater's conviction.
