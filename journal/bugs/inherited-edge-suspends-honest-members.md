# A replaced cheater's rows suspended two honest members

**Found by** an earlier review of resumed failovers, and reproduced by a model-run test of the audits.

**Cause.** A replacement inherits its predecessor's output rows, and the next member computes from them. A span check recomputes those rows, so it does not
match if they were wrong. Only a conviction within the span explained a mismatch.

**Fix.** An open check lists the members that its route inherited from. The conviction of one of them explains the mismatch too, before or after it.

**Rejected.** Replaying with the inherited rows: they are the missing edge, and their only other holder is the cheater.

**Cost.** One field in `OpenCheck`. Until the predecessor is convicted or one of the two supplies their edge, they are still suspended for 30 s and then
disputed.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_rows_inherited_from_a_convicted_member_suspend_nobody` and
`test_later_conviction_of_a_predecessor_clears_its_successors_at_an_adopter`. The script on real processes waited for a span to pass or to suspend. It passes
once an explained span counts as judged too.
