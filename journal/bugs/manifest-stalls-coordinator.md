# Sixteen small manifests stopped the co-op

**Found by** a model-run test of peers' input. Sixteen valid manifests of 1.4 kB declared 1,024 layers of 512 experts. Leases expired, and
every model answered 503.

**Cause.** `compute_loaded_size_bytes` listed every tensor of a block to add up its padding: 1.6 million names per manifest. Coordinators call
it for placement and for idle members, replicas for their block pool, and gateways for draft models, all on their event loops.

**Fix.** All layers have the same shapes, as do all experts, so it computes one of each and multiplies.

**Cost.** None. The result is the same.

**Tests.** `tests/model/test_loaded_size.py` compares the result with the sum over all tensors for every family, and fails if layers or experts
are listed. The script on real processes passes.
