# After a rotation, a convicted member could not fetch its evidence

**Found by** a model-run test of the operator's tools. Its status blamed the network, and `api-key claim` failed.

**Cause.** The rotation ended its certificate, and convicted members got no new one.

**Fix.** Once the authority has been rotated, enrolment gives it a certificate until 90 days after its conviction, which is as long as its
last one could have lasted. It no longer asks for a renewal, whose refusal would end it.

**Cost.** None.

**Tests.** `test_convicted_member_follows_a_rotation_but_gains_no_time`. The script passes.
