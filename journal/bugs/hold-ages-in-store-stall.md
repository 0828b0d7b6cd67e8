# A hold aged while a store stall kept its client from attaching

**Found by** `compound-faults` of the promise check. Two front ends were killed 2 s apart, in a loss of the store's quorum of 16 s. Three resuming streams of the first
got 404 `hold_not_found`, although their scheduler ran. The five of the second resumed.

**Cause.** An attachment [needs the store](../../docs/credit.md#owners), but holds stopped aging only once the lease had expired, after up to 20 s. From an age of 5 s, a hold
is evicted before a request is refused, oldest first. That fits the run, but evictions are not logged, so it was inferred and then shown in a unit test.

**Fix.** A sweep does not count while the scheduler's own append has waited for the store for 1 s.

**Cost.** During a stall, a held generation keeps its capacity, so a request may be refused instead. A hold that was already 5 s old can still be evicted.

**Tests.** `test_hold_does_not_age_while_the_store_stalls` in `tests/gateway/test_holds.py`, which failed before the fix, and
`test_pending_duration_shows_a_stall_before_it_counts_as_a_failure` in `tests/accounting/test_writer.py`.
