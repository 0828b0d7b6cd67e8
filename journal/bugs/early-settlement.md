# Credit can settle early after a clock's correction or a long partition

**Found by** a model-run review of the journal. All three cases were reproduced with the production ledger in virtual time.

**Fixed: a shared clock is corrected while the settler runs.** Jobs of the last seconds looked a day old. A settler now detects a forward step against its monotonic clock, and leaves it out of all ages for 24 hours.
Credit settles by age up to that step late meanwhile. The test is `test_correction_of_a_shared_slow_clock_settles_nothing_early`.

**Open: the settler also restarts within those 24 hours.** To a new process, the step looks like a day without power. Counting only the time in which a settler ran would fix that, but needs a ledger clock in the checkpoint, and
in every batch's age. It was not built. Such credit has no open check, so the loss is only the member's stake.

**Open: a gateway returns after over 10 minutes.** Its running job's early part may have settled, after its provisional draw and any check of that. A conviction by the final draw then voids only the rest.
No timeout separates a partition from a crash. Holding the credit until the gateway is removed would stop its members' settlement for as long, and dropping the late record would lose pending credit.

**Expected failures.** `test_correction_of_a_shared_slow_clock_at_a_restart_settles_nothing_early` and `test_job_of_a_gateway_that_returns_after_a_long_partition_is_pending_whole`.
