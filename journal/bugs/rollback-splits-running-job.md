# A stream across a store rollback settled in parts

**Found by** a model-run review of the ledger, and reproduced in simulation: 30 of a job's 100 credits settled before the job was mature, where a
dispute could no longer hold them.

**Cause.** After [a rollback](reset-during-stream-breaks-ledger.md), a request's records name no earlier one, so the ledger could not move the job's
credit to its latest batch. Each part settled by itself after 10 minutes. Each record also added the job's whole credit to `interim_credit` again,
which understated the member's stake.

**Fix.** Such a record merges the member's batches, from the first that has a running job, into its own. Whatever part survived is in one of them.
It adds only its own credit to `interim_credit`.

**Rejected.** The writer could name the last surviving record. It would have to rewrite the credit, subsidies and draws of every later one.

**Cost.** The member's other credit in those batches waits for that job, and at least 10 minutes after it.

**Test.** `test_job_across_a_rollback_settles_no_earlier_than_its_last_record`.
