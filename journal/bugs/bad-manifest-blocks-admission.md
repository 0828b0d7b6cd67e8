# One publisher's manifest kept honest members out of every model

**Found by** a model-run test of peers' input. Another publisher's model was down for 300 s.

**Cause.** The manifest made its own probe inadmissible. The delay after a failed probe was kept per member.

**Fix.** It is kept per member and manifest.

**Cost.** A faulty member is probed once per assigned manifest in 300 s.

**Test.** `test_failed_probe_delays_only_the_admission_to_its_manifest` in `tests/coordinator/test_members.py`.
