# The evidence of convictions filled the store, and every request then failed

**Found by** a model-run test of the operator's tools, with a quota of 8 MiB and six cheaters on long prompts. At the defaults, 32 large files suffice.

**Cause.** An evidence file of up to 256 MiB went into the store, and is never deleted.

**Fix.** The store takes only files of up to 256 KiB, so 6,000 convictions need at most 1.5 GiB. Larger ones go to two replicas, as those above 256 MiB already did.
A budget for the sum would keep more of them in backups, but a replica does not know the quota, and the first few cheaters would use it up.

**Cost.** A backup no longer holds evidence above 256 KiB, and such a file is on one disk until the second replica has copied it. The conviction itself stays in the store. Files that earlier releases stored stay there.

**Test.** `test_evidence_of_every_member_would_leave_most_of_the_quota_free` in `tests/node/test_evidence_files.py`.
