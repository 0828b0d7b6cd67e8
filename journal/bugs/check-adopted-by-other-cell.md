# A check that another cell adopted was excused

**Found by** a model-run test of the audits. A cell's gateways were down for 15 s with a check open. After 120 s the other cell's gateway excused
it, so a member that had sent noise stayed active and paid, and its request was not tainted.

**Cause.** Members connect only to their own cell. The adopter took "not connected to me" for "absent", and could fetch no edge.

**Fix.** A gateway with a waiting check asks all other gateways which of its members they are connected to, and fetches edges through them
(`gateway/auditing/relay.py`). While any registered gateway does not answer, no job is excused. An overdue check is reported to the gateways of its
member's cell, whichever gateway owns it, so the member's window still applies. A check that raises an unexpected error is repeated, and one whose
manifest is not mirrored yet refreshes the mirror first. Every remaining excuse is counted by its cause.

**Superseded** in part by [claims](../claims.md): a gateway now asks only the member's scheduler.

**Rejected.** Leaving a foreign cell's checks unadopted: their batches could not be archived, and the archive is one sequence for all gateways.

**Cost.** Two new messages, and one connection between every two gateways. A check that needs an absent gateway holds its member's credit until that
gateway returns or is removed.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_adopted_check_waits_for_the_members_scheduler_and_fills_its_window`,
`test_removal_of_the_absent_gateway_ends_the_wait_and_the_excuse_is_counted` and `test_check_that_fails_unexpectedly_is_repeated`. The script on real
processes passes.
