# One slow last member cost an honest one its pay

**Found by** a model-run test of audits. After a scheduler's crash, an honest member earned 0 for nine jobs.

**Cause.** A drawn last job was paid only after a fetch of its edge. Those fetches ran one at a time per model, had no deadline, and their closes expired after 300 s.

**Fix.** A close [pays every job at once](withheld-edges-excused-after-crash.md), as pending credit. Fetches have [deadlines](../deadlines.md), and a slow member's checks queue separately.

**Tests.** `test_slow_fetch_of_one_dispute_does_not_delay_another_members`, `test_pair_that_sends_its_edges_late_delays_other_checks_only_once` and `test_last_member_that_is_absent_for_minutes_is_paid_and_checked`. The script on real processes passes.
