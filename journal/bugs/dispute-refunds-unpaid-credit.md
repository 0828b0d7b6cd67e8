# A dispute held and refunded credit that was never paid

**Found by** a model-run review of the fixes to credit. A buffered request's first choice was disputed, and its client then disconnected and paid nothing. The
dispute held 6,003 of both members' other credit, and a conviction refunded that to the requester.

**Cause.** The dispute was written once, with the credit that the job would have earned on delivery.

**Fix.** That of [the partial hold](dispute-holds-partial-credit.md): a dispute follows the job's recorded credit, which is 0 here.

**Cost.** None beyond that fix.

**Tests.** `test_dispute_follows_the_records_of_its_job` in `tests/gateway/test_disputes.py`. The script on real processes passes.
