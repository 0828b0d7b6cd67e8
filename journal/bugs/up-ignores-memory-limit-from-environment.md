# `up` ignored `SHARDEX_NODE_MAX_MEMORY_BYTES` for checks

**Found by** a model-run test of [the limit of a check's memory](unbounded-buffers-and-checks.md). A prompt that got 400 with `--set`
was admitted with the variable.

**Cause.** `up` derived `max_check_memory_bytes` from `--set` alone.

**Fix.** It reads the variable too.

**Cost.** None.

**Test.** `test_local_replica_limits_its_checks_by_the_environment_too` in `tests/gateway/test_replica_status.py`. The script on real
processes passes.
