# Drafts made a member refuse a request that would fit

**Found by** a model-run test of [the cap on drafts](drafts-outgrow-member-spool.md). With 6 MB spools, the second of two streams that
each need a quarter got 429. The default spool is 8 GiB.

**Cause.** The cap uses a member's whole spool, because gateways do not know its free part.

**Fix.** The member, which knows it, takes the space back. A new job that does not fit with its drafts runs without them. If it still does not fit,
running jobs lose theirs. Their steps then carry `stops_drafts` to the gateway. One rollback may precede that step and one may follow it, so a job
that has sent output keeps room for 64 rejected positions. A retry without drafts would not have been enough: it frees nothing of the running jobs.

**Cost.** A field in `Step`. Beside a nearly full spool, a job may lose its drafts even for a job that is then refused. Rejected rows that are
already written, and those 64, still take space. A later member that removes the field makes the job fail over.

**Tests.** `test_drafts_leave_room_for_every_job_that_fits` in `tests/member/test_reservations.py`, which replaces an expected failure that
looked only at the gateway's tickets; `test_member_can_stop_the_drafts_of_a_running_job` in `tests/gateway/test_speculation.py`.
The reproduction on separate processes passes.
