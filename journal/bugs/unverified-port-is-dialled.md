# Peers dialled a port that no service had verified

**Found by** a model-run test of home routers. A member with `--public-host` and `nat_traversal=false` named a port of its shared address that another machine had, and its neighbours dialled it repeatedly.

**Cause.** The introducer took the port from the member's status or route report. Only an honest member waited for a coordinator's verification.

**Fix.** Each introducer passes on a port of a public host only after it has authenticated the member there. A coordinator's signed result would save dials, but members without traversal ask for none.

**Cost.** One TLS handshake per listening public member and connected service. The member is relayed until then, and for as long as its gateway cannot dial it. The services themselves still dial the named port, up to every 2 s and later every 5 minutes. Ports of private hosts stay unverified, and so does [the port for shard transfers](unverified-swarm-port-is-dialled.md).

**Test.** `test_public_port_is_passed_on_only_if_the_service_reached_the_member_there` in `tests/transport/test_introducer.py`.
