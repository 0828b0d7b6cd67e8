# Drafts make a member refuse a request that would fit

**Found by** a model-run test of [the cap on drafts](bug-drafts-outgrow-member-spool.md). With 6 MB spools, the second of two streams that
each need a quarter got 429. The default spool is 8 GiB.

**Cause.** The cap uses a member's whole spool, because gateways do not know its free part.

**State.** Open; the cap was not enough. Untried: retrying without drafts when a member is full, or letting the member lower the ticket's limit.

**Test.** `test_drafts_leave_room_for_a_second_job_that_fits` in `tests/gateway/test_chains.py`, an expected failure.
