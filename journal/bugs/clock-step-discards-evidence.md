# A clock step deleted the evidence of open checks

**Found by** a model-run test of recovery. Checks were open for 15 minutes, and their scheduler's clock stepped by an hour. The members deleted the edges, and after a restart the cheater was excused.

**Cause.** The oldest check's age was a difference between two wall clocks, or across a step. Members applied it to monotonic ages.

**Fix.**

- A writer moves its checks' times with each step of its clock, so the two times in its head always differ by the true age. An adopter dates its checks by that head.
- A reader adds the monotonic time since it first saw the head or the overview. Evidence is kept for the larger of that age and the wall clocks' one.
- Only a wall clock measures a time in which no gateway ran. So a gateway expires nothing while a check from before its first 30 s is open.

**Rejected.** Store revisions: a record that waited for the store has a revision far later than its job, and every head would need a new field. Listing open tickets: a scheduler does not know the other gateways'.

**Cost.** The overview has one more field, with a default. Adopted checks all count as old as the oldest of their log. A gateway that has just started keeps evidence until the older checks end.

**Remainder.** Evidence can still expire early if the store is down for over 15 minutes, the check's owner crashes meanwhile, and its adopter's clock is as far behind.

**Tests.** `test_backward_clock_step_discards_no_evidence_of_an_open_check` and the two after it. The script on real processes passes.
