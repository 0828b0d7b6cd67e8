# Credit can settle early after a clock's correction or a long partition

**Found by** a model-run review of the journal. All three cases were reproduced with the production ledger in virtual time.

**Fixed: a shared clock is corrected.** Jobs of the last seconds looked a day old. The first fix detected the step in the running settler, so a restart or a takeover within 24 hours lost it.
Credit now ages by `AgingClock`, which is in the checkpoint. It advances by monotonic time, never passes the wall clock, and makes up its lag after 24 measured hours. No batch needs a second time,
because a job from after the step is younger than that until then. The same settler also counts the time in which only its process was down: across a reboot, the difference of two uptimes is a lower bound.

**Cost.** After a forward step, a reboot or a takeover, credit settles by age that much late, for 24 to 48 hours. So does the running job of a gateway that crashes meanwhile, with its members' later jobs.
The summary of ledger format 5 gains a field with a default. The tests are the three `test_correction_of_a_shared_slow_clock_*`, and `tests/ledger/test_aging_clock.py`.

**Open: a gateway returns after over 10 minutes.** Its running job's early part may have settled, after its provisional draw and any check of that. A conviction by the final draw then voids only the rest.
No timeout separates a partition from a crash. Holding the credit until the gateway is removed would stop its members' settlement for as long, and dropping the late record would lose pending credit.

A second attempt ended at the design, because two tests contradict each other. After 20 minutes, the settler has read the same in the expected failure and in
`test_check_of_another_member_does_not_hold_the_running_job_of_a_crashed_gateway`. One needs the credit pending, and the other needs it settled, which is final.

| Option | Why not |
|---|---|
| Hold only the running jobs until their gateway restarts or is removed | It gives up settlement within 24 hours for those jobs. The state also has only each batch's sum of them, and a refund needs each job's payer. |
| Take the settled part back | It may have been spent, so the account would be overdrawn. |

**Expected failure.** `test_job_of_a_gateway_that_returns_after_a_long_partition_is_pending_whole`.
