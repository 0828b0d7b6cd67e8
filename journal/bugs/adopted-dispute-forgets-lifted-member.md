# After an adoption, a lifted member's conviction cleared nobody

**Found by** a model-run test of the ledger, from reading, and reproduced on real processes. Two members were suspended for a mismatched span. An operator lifted one suspension
and revoked the model, and the gateway restarted. The lifted member was then convicted, but its neighbour stayed disputed.

**Cause.** A lifted member [is still a suspect](suspension-survives-conviction.md), but only the gateway's memory held a check's mismatched spans. An adopter
knows the remaining suspensions, and finds the span again by replaying it. It cannot replay a revoked model. By reading, it also cannot once an outer edge of the span is lost.

**Fix.** `lift-suspension` first records the checks that it lifts the member from, in the table `lifts`. Any owner of such a check counts the member as a suspect.

**Cost.** One row per lifted member, which is never deleted, and one more read whenever a check reads its suspensions. A lift from an earlier release has no row.

**Rejected without being built.**

- **Let any conviction on the route clear the dispute.** The conviction of a member outside the span would then pay a cheater's job and untaint its requests.
- **Store the span with the suspension and the dispute.** This changes two stored formats, and only a lift makes the span differ from the suspensions.

**Tests.** In `tests/gateway/test_adopted_checks.py`, `test_conviction_of_a_lifted_member_clears_the_others_at_an_adopter_of_a_revoked_model` covers the fix.
`test_adopter_replays_the_span_of_a_member_whose_suspension_was_lifted` shows that the neighbour is cleared if the model can run.
