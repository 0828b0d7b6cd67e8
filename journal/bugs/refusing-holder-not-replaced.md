# A holder that refused every job was never replaced

**Found by** a model-run test of members and placement. A block's only holder refused every job, and reported no fault. The model stayed down
beside three second holders, with the health `ok`. So did an honest holder whose `max_job_memory_bytes` fitted no job.

**Cause.** Placement knew only what a member says of itself, and an honest member did not check its memory limit.

**Fix.** A gateway counts the failures for which it blames a member, until that member completes a job. Its demand record names the holders with
three such failures over 10 s, and those that have offered it no block for 60 s. Placement does not count them, and adds another holder.
`is_servable` is false while all of a block's members keep failing. A member whose memory fits no job of 128 tokens reports a local fault, and its status says so.

A named member is not marked offline, and keeps its block and its jobs. So a neighbour or a client that makes it fail costs it nothing, and a complete job clears it.
A gateway names nobody if over half of its cell's holders qualify, because it is then at fault itself.

**Cost.** An optional field in the demand record. A wrong report moves a spare member. "Full" counts only after 10 minutes, since an honest member may
be full of other gateways' streams, so a member that always claims it is replaced that late. One that completes an occasional job is not replaced.
`holder_counts` still includes a named member.

**Tests.** `test_member_is_failing_from_lasting_failures_until_a_complete_job` in `tests/gateway/test_attempt.py`;
`test_holder_that_offers_no_block_is_reported_unless_most_do_not` in `tests/gateway/test_directory.py`;
`test_holder_that_fails_its_jobs_is_joined_by_another_and_keeps_its_block` in `tests/coordinator/test_placement.py`;
`test_model_whose_only_holder_fails_its_jobs_is_unavailable` in `tests/api/test_servable.py`;
`test_memory_limit_that_fits_no_job_is_a_fault` in `tests/member/test_faults.py`. The reproduction passes with both kinds of holder.
