# A running member never enrolled again after its certificate expired

**Found by** a model-run test of the operator's tools. A member that was paused for 91 days stayed offline, and blamed the network.

**Cause.** Only a start enrolled, and a renewal needs a valid certificate.

**Fix.** A node without a lease checks its certificate every 10 s, and enrols as after a rotation.

**Cost.** None.

**Tests.** `test_running_member_enrols_again_once_its_certificate_has_expired`. The script passes.
