# A spool that holds evidence fails a running stream

**Open.** **Found by** a model-run review of the journal, and reproduced on separate processes: one holder per block, `max_spool_bytes` of 1 MiB, and paused replicas, so that a job
of 900 tokens kept its evidence. The next stream got 512 of 1,500 tokens in 1 s, and failed with `overloaded` after 61 s.

**Cause.** A member reports its spool's quota, and the scheduler subtracts only running jobs. It therefore plans an extension that the member refuses, eight times.

**Rejected.** Reporting the quota less the evidence as `max_job_size`. That field sets `context_length` and ends answers with `length`, so a short backlog of checks would truncate them.

**Left to try.** A second field for the bytes of evidence, which only `MemberState.can_reserve` reads. The wait for room then needs a deadline, because a dispute keeps evidence without one.

**Test.** `test_scheduler_plans_no_job_for_spool_space_that_holds_evidence` in `tests/member/test_faults.py`, an expected failure. It shows the cause; the failure itself takes a minute.
