# The store grows while a backup's reader is frozen

**Open.** **Found by** a model-run review of the journal, and reproduced on SQLite. While an export was open and not read, 12 MiB of writes to one key grew the log to 12.8 MiB.
It takes a stop of the backup's child process, or of its container or machine.

**Cause.** A consistent copy needs an open read transaction, which neither store can end from outside. [The earlier fix](paused-backup-grows-store.md) lists what was tried.

**Rejected.** Reading in several short transactions: SQLite keeps no earlier revision, so the copy would not be consistent.

**Test.** `test_log_stays_bounded_while_the_reader_of_a_backup_is_paused` in `tests/store/test_backup.py`, an expected failure.
