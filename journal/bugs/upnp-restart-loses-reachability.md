# One failed UPnP check left a member relayed

**Found by** a model-run test of members behind home routers. The ports stayed forwarded, but no peer was told of them again.

**Cause.** They were announced only when a mapping was new.

**Fix.** They are also announced when a check succeeds after an error.

**Test.** `test_ports_are_announced_again_after_a_failed_check` in `tests/member/test_port_mapping.py`.
