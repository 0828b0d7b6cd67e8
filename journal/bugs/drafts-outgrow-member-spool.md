# Drafts made a job too large for its members' spools

**Found by** a model-run test of routing by job size. With 6 MB spools, an idle co-op answered `max_tokens` of 1,000 to 3,500 with 429
every time. In a second case, [a failover](drafts-on-failover-close-model.md) closed the model.

**Cause.** A member reserves spool rows for up to 4,096 rejected drafts. The gateway chose that number without the member's limit.

**Fix.** Rejected drafts get at most half of the spool that the job leaves on any member of its route. With none, it does not speculate.

**Cost.** Less speculation on members with small spools. Drafts can still [take another job's space](drafts-refuse-request-that-fits.md).

**Test.** `test_rejected_drafts_fit_every_members_spool` in `tests/gateway/test_chains.py`.
