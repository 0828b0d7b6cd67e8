# Ports stayed forwarded after a member stopped

**Found by** a model-run test of members behind home routers. It happened with a router that takes 1.2 s per action, and after SIGHUP.

**Cause.** Four actions in series shared a suppressed timeout of 3 s. SIGHUP had no handler.

**Fix.** Both ports are removed concurrently, with 5 s per action, and a refused removal is logged. SIGHUP stops a node like SIGTERM, unless it is ignored, as under `nohup`.

**Test.** `test_mappings_are_removed_from_a_slow_router` and `test_hangup_stops_a_node_gracefully` in `tests/member/test_port_mapping.py`.
