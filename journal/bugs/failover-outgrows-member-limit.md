# A stream near its members' memory limit could not fail over late

**Found by** a model-run test of routing by job size. Five members had 6 MB of job memory, enough for `max_tokens` of 5,824. A stream of 5,400 lost
a member after 3,000 tokens, and failed 10 s later beside an idle holder.

**Cause.** A member reserved a job's whole KV cache, plus one input row per prompt position. A failover's prompt includes the generated tokens,
so its reservation exceeded the first one.

**Fix.** A position is either a waiting row or in the cache, so it reserves the larger of the two, and one step of rows is added. The reservation
no longer depends on the prompt's length. Freed rows stay resident on the heap, and the cache is not on it, so a member trims its heap after
each 16 MiB of queued rows. Reserving a row for every position besides the cache would have refused the stream instead.

**Cost.** A job with a short prompt reserves up to one step of rows more, at most 1 MiB: the largest `max_tokens` above fell to 5,760.
A block whose input row exceeds its cache per position reserves the row's size for all positions. Other long prompts reserve less.

**Tests.** `test_job_that_every_member_can_hold_can_fail_over` in `tests/gateway/test_chains.py`; `tests/member/test_reservations.py` compares the
reservation with a real job's rows and pages. The resident size was not measured. The reproduction on separate processes passes.
