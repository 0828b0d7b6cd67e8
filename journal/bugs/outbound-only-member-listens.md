# An outbound-only member listened without a mapping

**Found by** a model-run test of members behind home routers. Two ports stayed open on every address after the router had refused them.

**Cause.** The member listened first, to learn its ports.

**Fix.** It selects free ports, has them mapped, and then listens. The ports stay open if the router later drops the mappings.

**Test.** `test_member_listens_only_once_its_ports_are_mapped` in `tests/member/test_port_mapping.py`.
