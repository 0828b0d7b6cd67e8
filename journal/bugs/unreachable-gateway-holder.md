# A holder that could not reach its gateway was never replaced

**Found by** a model-run test of members. A firewall dropped the packets of a block's only holder to the gateway, but not to the coordinator.
After 100 s, 40 of 40 requests got 503, and the member was `active`.

**Cause.** Placement knew only whether a member asked for leases.

**Fix.** A member reports the gateways of its cell with which it has no session, and its status names their addresses. Placement treats it as
[absent](suspended-holder-not-replaced.md) if at least half of its cell reaches one of them.

**Rejected.** Without that condition, a gateway's outage would make its whole cell absent. Placement would then move other cells' spare members
into that cell, where they would be absent too. Asking whether the gateway holds a lease is not enough either: it may reach the coordinators
and no member.

**Cost.** Members with a fault report every 5 s instead of every 30 s, so a gateway's outage multiplies its cell's reports by six.

**Tests.** `test_unreachable_scheduler_is_reported_and_named` in `tests/member/test_faults.py`, and
`test_unreachable_gateway_counts_against_members_unless_most_cannot_reach_it` in `tests/coordinator/test_placement.py`. The script on real
processes passes.
