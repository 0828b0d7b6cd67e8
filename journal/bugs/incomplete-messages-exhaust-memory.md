# Incomplete messages exhausted a node's memory

**Found by** a model-run test of peers' input. A revoked publisher sent all but the last chunk of four 16 MiB messages on each of 24 connections,
and a gateway held 1.6 GiB for as long as they stayed open. A convicted member did the same to an honest member.

**Cause.** The limit on incomplete messages was per connection, without a timeout. Publishers had no limit on connections. Only revoked
services were refused.

**Fix.**

- One peer's connections share 64 MiB of incomplete messages, which is what one connection could already hold. The connection that exceeds it
  is closed, as is one whose message gets no chunk for 60 s.
- A publisher has at most 64 connections to a node.
- A revoked publisher can connect only to coordinators, which tell it why and renew no certificate. A convicted member can also connect to
  gateways, because its copy of an edge may clear its neighbour. Both may hold 1 MiB.
- An acknowledgement's time must be finite. NaN used to log a traceback.

**Rejected.** A limit for all peers together would have to close some connection when it is reached, and a coalition could make that an honest
member's. So each member in good standing can still cost a node 64 MiB.

**Cost.** A timer per chunk from an untrusted peer. A peer that is paused for 60 s in the middle of a message must dial again.

**Tests.** `test_incomplete_messages_of_one_peer_share_a_limit` and the three tests around it in `tests/transport/test_connection.py`;
`test_revoked_peer_reaches_only_the_nodes_that_need_it` in `tests/coordinator/test_service_revocation.py`. The script on real processes passes, in both modes.
