# The store grew while a backup was paused

**Found by** a model-run review of the operator's tools, and measured on separate processes with SIGSTOP, at about 4 requests/s. SQLite's log grew by 380 KiB/s.
The two etcd nodes that were being read grew by 70 KiB/s, and the third by under 10. No request failed in 80 s, and the resumed backup completed. The quota was not reached.

**Cause.** A consistent copy needs an open read transaction, and neither store reuses pages while one is open.

**Tried.** etcd's `--grpc-keepalive-interval` and `--grpc-keepalive-timeout` at 10 s, to close the paused client's connection. On 3.4.23 the growth was the same.
SQLite cannot end another process's read.

**Fix.** The command forks, and the child reads the store in a session of its own, which job control and a signal to the command do not reach (`cli/session.py`). The child is
interrupted when the command ends.

**Rejected.** Copying SQLite's file first and reading the copy would have passed the earlier test, but only shortens the time in which a pause does harm.

**Remains.** Stopping the child itself, or freezing its container, still holds the read open. So does suspending the machine of a backup of etcd, until TCP ends the connection.

**Tests.** `test_stopped_command_finishes_its_backup_and_the_log_stays_bounded` and `test_ended_command_ends_its_backup` in `tests/store/test_backup.py`.
