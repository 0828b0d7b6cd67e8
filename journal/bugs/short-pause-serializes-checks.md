# Pauses of 3 s cost a model two thirds of its capacity for 10 minutes

**Found by** a model-run review of the deadlines. Four honest members and the replicas were 40 ms from a gateway, which was paused three times for 3 s. The model fell from 300 requests/s to 90, and stayed there.

**Cause.** Any fetch in flight during a pause is overdue, which moves its member's checks to a separate queue for 10 minutes. That queue ran one check at a time, up to its verdict, so the member's window filled.
A suspension check used the same queue, under the drawn member's ID. So a pair that stalled its edge also stalled the checks of a neighbour that had been cleared. That was shown in virtual time only.

**Fix.** Separated members share a second budget, in which each may always hold one check. Suspension checks have their own queues, and separate nobody.

**Cost.** Up to half as much memory again for evidence. While stalling members fill the second budget, an honest one in it is back to one check at a time.

**Tests.** `test_checks_of_a_member_run_concurrently_after_an_overdue_edge` and `test_stalled_suspension_check_delays_no_other_check_of_its_member`.
