# One publisher filled the store for good

**Found by** a model-run test of peers. 300 manifests of 482 kB filled a store of 128 MiB, and every request got 503, also after the signer
was revoked.

**Cause.** Manifests are never deleted, had no limit per signer, and are written by coordinators, which are exempt from the quota.

**Fix.** A signer's unrevoked manifests may total 16 MiB. The write is conditional on the table, so concurrent calls cannot pass the limit.
Only the operator can make room, by revoking.

**Rejected.** Deleting revoked manifests: evidence, and the refusal of revoked weights, need them.

**Cost.** Each invited publisher can still take 16 MiB for good.

**Tests.** `test_signer_stores_a_limited_size_of_unrevoked_manifests`. The script passes.
