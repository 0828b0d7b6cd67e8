# After lost writes, a replica took every replica for lost

**Found by** a model-run test of the operator's tools, by reading. Each would then claim every block, for up to 10 minutes.

**Cause.** `Heartbeats` compared the rows' revisions with those that it had recorded in the lost history, which can be higher.

**Fix.** It discards them at a rollback, as if the replica had just started.

**Cost.** A replica that was already lost counts as live for 10 more minutes.

**Test.** `tests/replica/test_heartbeats.py`.
