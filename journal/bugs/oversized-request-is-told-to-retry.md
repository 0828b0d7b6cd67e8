# A request that no member could hold got 429

**Found by** the model-run test of the API's clients. With `max_job_memory_bytes=6MB`, an idle co-op answered
`max_tokens: 8000` with 429 and `Retry-After`, every time.

**Cause.** A member reports "full" whether other jobs or the job itself exceed its limit, and gateways did not know the
limit. For the same reason, a request that fitted only a few of a block's holders could miss them in 8 attempts, each
of which put an honest member into backoff.

**Fix.** `MemberStatus` carries the member's limits for memory and spool. The router skips members below a job's size,
and a request that exceeds every member of some block gets 400 `context_length_exceeded`, before any choice runs. One
member cannot cause that by understating its limit, unless it is the block's only one.

**Cost.** A field in a message. The answer can change when a larger member joins. Only one other cell is tried, at
random. A default `max_tokens` is not lowered to fit.

**Faults of the first version,** found by a model-run review: the restart of the only large holder gave 400, another
cell's large holder was not tried, and a job that waited for one held up its model's route queue for 10 s. Absent
members now count, the request is forwarded, and smaller jobs overtake it. Each has a test in `tests/gateway` or `tests/api`.
A later model-run review read that absent members counted for ever, since they keep their blocks. A request that fitted only a member that had left
for good was then told to retry. They now count for 5 minutes, also after a gateway's start; `tests/gateway/test_directory.py` shows it.

**Test.** `test_request_that_no_member_can_hold_gets_400_before_any_work` in `tests/api/test_capacity.py`;
`test_job_is_routed_to_the_only_member_that_can_hold_it` in `tests/gateway/test_router.py`. The test in
`tests/e2e/test_full_members.py` now fills its member with a running stream. The reproduction on separate processes
now passes.
