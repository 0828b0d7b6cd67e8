# A passed probe hid the failure of another model's probe

**Found by** a model-run test of peers, by reading. The member was not admitted to its main block, and no longer saw why.

**Cause.** A member had one notice, which any passed probe removed.

**Fix.** Notices are kept by member and manifest, like the delay of the next probe. The member sees that of its first assigned block that has one.

**Cost.** None.

**Test.** `test_failed_probe_delays_only_the_admission_to_its_manifest` in `tests/coordinator/test_members.py`.
