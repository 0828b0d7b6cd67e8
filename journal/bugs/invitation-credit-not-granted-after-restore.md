# An invitation's credit was not granted after a restore

**Found by** a model-run test of the operator's tools. A running member was admitted again after a restore, and then used a new invitation with `--credit`. Its balance stayed 0.

**Cause.** The credit was granted only after a probe, and an admitted member has no further one.

**Fix.** Enrolment grants it if the member is already admitted and not convicted. The grant's ID is still the invitation's, so it applies once.

**Cost.** None.

**Test.** `test_admitted_member_gets_the_credit_at_its_enrolment` in `tests/coordinator/test_starting_credit.py`.
