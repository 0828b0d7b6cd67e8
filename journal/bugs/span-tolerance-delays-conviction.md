# A pair below the span tolerance was not convicted within 2,000 jobs

**Found by** a model-run review of the audits, in the simulator. Two neighbours withhold their edge, and one errs on 5% of its jobs by more than a block's
tolerance and less than a span's. At 0.05 jobs/s, 20 of 1,200 such cheaters outlasted 2,000 jobs; P4 allows 12. At 0.3 jobs/s, 1 of 1,200 did.

**Cause.** Their span passes, so there is no dispute. They were witnessed for 10 minutes, at the usual rate of draws. That period may hold few jobs or none, and
the next drawn job was withheld again.

**Fix.** With each witness period, every gateway also witnesses the member's next 200 jobs, and draws half of them. None of the 2,400 simulated cheaters then
outlasted 2,000 jobs. The same count, and so the same rate, already follows an inadmissible output.

At first, a gateway that restarted after the period had no count, as a model-run review showed. The period's record now has `needs_jobs` until one gateway has
finished its count, and a starting gateway counts again only then. Records of earlier releases lack the field, and need no jobs.

**Rejected.** Half of all jobs during the period: it still holds no job on an idle model, and an unbounded number on a busy one. Raising the rate only if the span's
score exceeds a block's floor: later blocks can shrink the error as well as amplify it.

**Cost.** An honest member whose edge was missing at both ends has about 84 more checks per gateway, once per period. In screen mode these are screens, which
raise those requests' `fee`. Its jobs are relayed, and not resumed after a failover, until the count ends.

**Remainder.** A pair that is honest while it is witnessed is never convicted for such errors. It skips about 12 jobs per 200 or more, and saves only precision; see [span-tolerance-pair](span-tolerance-pair.md).

**Tests.** `test_pair_below_the_span_tolerance_is_convicted_however_few_jobs_a_witness_period_has` in `tests/audit/test_simulation.py`, and
`test_members_of_a_matching_span_are_witnessed_and_drawn_more_often_for_a_number_of_jobs` and
`test_restarted_gateway_witnesses_the_jobs_that_no_gateway_has_witnessed_yet` in `tests/gateway/test_disputes.py`.
