# `status` could end in a traceback after a rotation

**Found by** an intermittent failure of `tests/e2e/test_rotation.py`: `ValueError: handshake not done yet`.

**Cause.** The command read the coordinator's certificate after connecting. Python refuses that once the peer's alert has arrived, and
[overlapping the dials](paused-coordinator-delays-commands.md) gave the alert more time.

**Fix.** The connection keeps the issuer from its handshake.

**Cost.** None.

**Test.** `test_peers_authority_is_known_after_it_has_refused_the_certificate` in `tests/transport/test_connection.py`.
