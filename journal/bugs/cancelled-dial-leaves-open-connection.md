# A cancelled dial left a connection that never closed

**Found by** `benchmarks.control_plane` on overloaded cores: writes raised `RuntimeError: the handler is closed`, thousands of times.

**Cause.** When `create_connection` is cancelled after `connection_made`, as by the dial's timeout, uvloop closes the socket. It never calls
`connection_lost`, and `is_closing` stays false. If the handshake had finished, the endpoint kept the connection for good.

**Fix.** `Endpoint.connect` closes the protocol of any dial that fails. There is no cost.

**Test.** `test_dial_that_times_out_after_its_handshake_leaves_no_connection`.
