# After a restore, a convicted member's credit settled before its conviction returned

**Found by** a model-run test of the operator's tools. A backup was restored 25 hours later, and the services' disks were lost, so only members
knew a later conviction. The member kept 105 credits, and its requester lost the refund.

**Cause.** All the backup's pending credit was old enough, and settled in the first round, before a member had reconnected.

**Fix.** After a settler first sees a rollback, nothing settles by age for 10 minutes. Settlement by count needs new jobs, so members are then
connected, and have returned what they know with their first lease.

**Cost.** The rollback has no date. In a store that was ever restored, each start of a coordinator delays its settlement by age by up to 10 minutes.
A conviction that returns later than that still finds the credit settled.

**Test.** `test_old_credit_waits_after_a_rollback_for_nodes_to_return_convictions` in `tests/accounting/test_rollback.py`. The script on real
processes passes.
