# A stream near its members' memory limit cannot fail over late

**Found by** a model-run test of routing by job size. Five members had 6 MB of job memory, enough for `max_tokens` of 5,824. A stream of 5,400 lost
a member after 3,000 tokens, and failed 10 s later beside an idle holder.

**Cause.** A member reserves a job's whole KV cache, plus one input row per prompt position. A failover's prompt includes the generated tokens,
so its reservation exceeds the first one.

**State.** Open; no fix was built. Checking the largest failover at admission would refuse requests that succeed unless a member is lost.
The better fix is a reservation that does not count a position both as a waiting row and as cache, which needs a memory test of its own.

**Test.** `test_job_that_every_member_can_hold_can_fail_over` in `tests/gateway/test_chains.py`, an expected failure.
