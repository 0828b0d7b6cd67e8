# A paused store node delayed a backup by a minute

**Found by** a model-run review of the store. With a node paused during its download, the export of a 30 MiB store took 61.7 s.

**Cause.** The client set `grpc.keepalive_timeout_ms` to 10 s, but gRPC waited for its separate ping timeout of 60 s.

**Fix.** The client sets both. The same export took 21.0 s. Watches and the guards' calls use the same channel options.

**Cost.** A node that answers no ping for 10 s loses its connections, as was intended.

**Test.** `test_unanswered_ping_ends_a_call_at_the_keepalive_timeout` checks only the option, since the real case takes 20 s.
