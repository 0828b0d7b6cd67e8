# A replica repeated a conviction

**Found by** a model-run test of the replicas, whose log had one conviction twice, 4 ms apart.

**Cause.** The replica asked its mirror, which does not yet have its own write. The store kept one conviction, so nothing was refunded twice, and evidence
in the store was written once. But evidence above 256 MiB got a second file, which nothing referred to or deleted.

**Fix.** The replica asks the store. Two replicas that convict at the same moment may still write one file each.

**Cost.** One read per conviction.

**Test.** `test_second_mismatch_of_a_convicted_member_stores_no_evidence` in `tests/node/test_evidence_files.py`. The bug has no script.
