# An honest member stayed suspended after another cell adopted its check

**Found by** a model-run test of the audits. The member returned with its edges after its cell's gateways had been down for 15 s, and was never cleared.

**Cause.** That of [the excused check](check-adopted-by-other-cell.md): the adopter could not reach the member, and never returned the check.

**Fix.** The adopter fetches the edge through a gateway that the member is connected to, and sees its reconnection within two seconds. The same holds for
a member that moves to another cell.

**Cost.** None beyond that fix.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_suspension_that_another_gateway_adopts_ends_when_the_edge_arrives`. The script on real processes passes. Since a
suspension now ends by itself, it was also run in a form that requires the cheater's conviction.
