# A full spool evicted the edges of open checks

**Found by** a model-run test of suspected losses. With the replica down for 10 minutes and full spools, the next job evicted a drawn job's edge at
both ends. An honest member was suspended, and the cheater was not convicted.

**Cause.** A full spool evicted every ticket that had ended 10 minutes earlier, and any spool dropped tickets after 30 days, suspensions included. A
member does not know which jobs are drawn, so no age is safe.

**Fix.** Both rules are gone. Only a gateway's release or expiry deletes edges, and a full spool refuses jobs.

**Cost.** A member whose spool is full of tickets that a crashed gateway never released works again after 15 minutes instead of 10, or later if an older
check is open. A member that never reaches a gateway again keeps its spool.

**Tests.** `test_full_spool_refuses_jobs_instead_of_dropping_evidence_of_any_age` in `tests/chain/test_spool.py`, which replaces a test that required the
eviction. The script on real processes passes.
