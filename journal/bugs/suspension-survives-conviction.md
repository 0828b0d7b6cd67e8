# A conviction did not clear the cheater's honest neighbour

**Found by** a model-run test of the audits. An operator lifted the cheater's suspension, the cheater was convicted for another job, and its neighbour stayed suspended.

**Cause.** The policy looked for convictions only among the members that were still suspended.

**Fix.** It looks among all members of the mismatched spans that no verdict has cleared. `lift-suspension` also starts a witness period.

**Cost.** None.

**Tests.** In `tests/gateway/test_adopted_checks.py`: `test_conviction_of_a_member_whose_suspension_was_lifted_clears_the_others`. The script on real processes passes, also in a
form that requires the end of the dispute.
