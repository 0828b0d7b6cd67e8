# The store grows while a backup is paused (open)

**Found by** a model-run review of the operator's tools, and measured on separate processes with SIGSTOP, at about 4 requests/s. SQLite's log grew by 380 KiB/s.
The two etcd nodes that were being read grew by 70 KiB/s, and the third by under 10. No request failed in 80 s, and the resumed backup completed. The quota was not reached.

**Cause.** A consistent copy needs an open read transaction, and neither store reuses pages while one is open.

**Tried.** etcd's `--grpc-keepalive-interval` and `--grpc-keepalive-timeout` at 10 s, to close the paused client's connection. On 3.4.23 the growth was the same.
SQLite cannot end another process's read.

**Until it is fixed,** resume or end the command.

**Test.** The expected failure `test_log_stays_bounded_while_a_backup_is_paused` in `tests/store/test_sqlite.py`.
