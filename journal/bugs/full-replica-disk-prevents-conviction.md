# A replica with a full disk convicted nobody

**Found by** a model-run review of the change that keeps evidence above 256 KiB on replicas. With the `evidence` directory on a full file system, two members that skipped all work were not convicted in 45 s, and health blamed a member's evidence. A release had this only above 256 MiB.

**Cause.** The conviction is recorded after its file, so a failed write failed the check, at every retry.

**Fix.** Evidence that cannot be written goes to the store, up to the earlier limit of 256 MiB. A conviction without evidence would have left the member nothing to dispute.

**Cost.** While a replica's disk is full, its evidence counts toward the store's quota.

**Test.** `test_replica_that_cannot_write_a_file_convicts_through_the_store` in `tests/node/test_evidence_files.py`.
