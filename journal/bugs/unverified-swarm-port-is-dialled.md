# Peers dial a member's unverified port for shard transfers

**Found by** a model-run review of the fix for unverified ports. A router forwarded a member's first port, and the second belonged to another machine. A member that needed its shards connected to that machine, with and without `nat_traversal`.

**Cause.** `Connector.dial` connects to `LinkTicket.port`, which the member chooses for each ticket. A service authenticates the member only at its first port, and `VerifyPorts` accepts any listener at the second, so `shardex status` also says that every peer can connect.

**Open.** No fix was tried. The host is still one at which the member was authenticated. The dialler sends only a `Hello`, and then prefers other peers for 60 s.

**Left to try.** Accept transfers on the first port. Or have the tracker complete a transfer's handshake at the second, and pass that port on in place of the ticket's. Both change the protocol between nodes.

**Test.** The expected failure `test_ticket_cannot_name_the_port_of_a_third_party` in `tests/swarm/test_attacks.py`.
