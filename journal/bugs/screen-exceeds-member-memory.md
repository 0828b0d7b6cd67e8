# Screens ignored a volunteer's memory limit

**Found by** a model-run test of partitions and memory limits. Screeners with `--memory 440MiB` reached 657 MiB on a prompt that only larger members could serve.

**Cause.** A member computed a screen without reserving its KV cache.

**Fix.** A screen reserves memory like a job, and is refused if the running jobs leave too little. A replica then judges the job. The gateway draws no second
screener, because colluders that offer more memory would get the long jobs.

**Cost.** Those checks exceed `replica_budget`. The scheduler does not know a screen's reservation, so a member may meanwhile refuse a job as full.

**Test.** `test_screen_needs_memory_like_a_job` in `tests/member/test_reservations.py`, and `tests/gateway/test_screeners.py`.
