# A gateway whose clock was ahead reported a new check as an hour old

**Found by** a model-run test of recovery. Health said `checks_delayed`, with an age of 3,606 s.

**Cause and fix.** As for [the evidence](clock-step-discards-evidence.md). Health and `/v1/audits` use no wall clock of their own.

**Remainder.** An adopter whose clock is ahead of the lost gateway's overstates the age of the adopted checks, until they end. Health does not name a wrong clock.

**Test.** `test_age_of_a_check_does_not_depend_on_a_clock_step`. The script on real processes passes.
