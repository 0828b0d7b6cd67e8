# A tamperer that reported itself was never probed

**Found by** a model-run test of peers' input. A member that altered every chunk kept reporting itself for a file that does not exist, and was not
convicted in 75 s. No wrong byte was accepted.

**Cause.** The tracker, and then the replica, dropped a report while any audit of that source was pending. The limit on reports was per connection.

**Fix.** The tracker ignores a self-report, and queues one report per source and reporter, so an accomplice's only delays a true one. The limit is
per node ID. A replica skips only the very report that it is checking.

**Cost.** Several reports of an honest source now cause several audits, within each reporter's limit. A tamperer that stalls, sends a false hash or
is honest with the replicas' addresses still escapes conviction, as `docs/shard-transfer.md` says: none of these is a proof.

**Test.** `test_false_report_does_not_displace_a_true_one` in `tests/swarm/test_attacks.py`.
The script on real processes passes.
