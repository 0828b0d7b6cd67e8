# A revoked model was published again with other blocks

**Found by** reading commit 37fe914, which changed the default layer ranges of large models. `publish` then accepted weights that had been
revoked with the earlier ranges, as it already did with another `--blocks`.

**Cause.** [The check](revoked-model-returns-after-upgrade.md) compared block files, whose hashes depend on the layer ranges.

**Fix.** If a revoked manifest has the same name and other ranges, `has_same_weights` hashes the directory again with those ranges. The
exception for weights that the name still serves uses the same comparison.

**Rejected.** A digest of the tensors in the manifest: released manifests have none.

**Cost.** Up to one more hashing pass for each such manifest, and for the name's current one after a match. A pass stops at the first block
that differs. Equal ranges need no pass.

**Tests.** `test_revoked_weights_are_refused_with_other_blocks` in `tests/e2e/test_publishing.py`, and
`test_weight_comparison_is_independent_of_layer_ranges` in `tests/model/test_packing.py`.
