# A stream from an unregistered gateway ended with "the serving gateway is stopping"

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_front_end_that_is_not_registered_yet_is_served`.

**Found by** a model-run review of forwarding. On separate processes, with the forwarding gateway's row removed, a stream of 300 tokens ended after
its first event. A new gateway is in that state until the other's mirror has its row.

**Cause.** The serving gateway ignored the signed header, so it charged at its own socket, and answered the reports as it does after a restart.

**Fix.** It also accepts the signature of a peer that is connected with a gateway's certificate. A forwarder promises reports only over such a connection.

**Cost.** A valid signature of an unregistered key causes a scan of the connections.

**Test.** `test_reports_of_a_forwarder_that_is_not_registered_yet_are_accepted` in `tests/api/test_forwarding.py`. The script passes.
