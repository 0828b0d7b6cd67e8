# Clients hung after their gateway's machine rebooted

**Found by** a model-run test of recovery after faults. Through the proxy, a stream stalled for 25 s and a non-streamed request never ended. The load generator's streams timed out.

**Cause.** A rebooted machine closes no connection, and refuses or answers new ones. The pool moved requests only while a probe was unanswered, and a client that only waits sends nothing that would draw a reset.

**Fix.** Every client's socket has TCP keepalive after 2 s of silence, and a user timeout of 20 s. The stall is now 2.1 s.

**Cost.** One probe per silent connection every 2 s. A connection whose gateway is unreachable for 20 s closes.

**Test.** `tests/transport/test_keepalive.py`, whose peer closes its socket without a packet.
