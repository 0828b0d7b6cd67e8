# After an adoption, a lifted member's conviction cleared nobody

**Found by** a model-run test of the ledger, from reading, and reproduced on real processes. Two members were suspended for a mismatched span. An operator lifted one suspension
and revoked the model, and the gateway restarted. The lifted member was then convicted, but its neighbour stayed disputed. This is open.

**Cause.** A lifted member [is still a suspect](suspension-survives-conviction.md), but only the gateway's memory holds a check's mismatched spans. An adopter
knows the remaining suspensions, and finds the span again by replaying it. It cannot replay a revoked model. By reading, it also cannot once an outer edge of the span is lost.

**Effect.** The neighbour keeps working. One job's credit stays pending, and the member stays witnessed and has half its jobs checked, until `lift-suspension`.

**Rejected without being built.**

- **Let any conviction on the route clear the dispute.** The conviction of a member outside the span would then pay a cheater's job and untaint its requests.
- **Store the span with the suspension and the dispute.** This removes the cause, but changes two stored formats for a state that an operator's command ends.

**Tests.** In `tests/gateway/test_adopted_checks.py`, `test_conviction_of_a_lifted_member_clears_the_others_at_an_adopter_of_a_revoked_model` is an expected failure.
`test_adopter_replays_the_span_of_a_member_whose_suspension_was_lifted` shows that the neighbour is cleared if the model can run.
