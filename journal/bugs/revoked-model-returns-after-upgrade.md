# A revoked model was served again after the upgrade

**Found by** a model-run test of models. A model with `added_tokens.json` was revoked at commit 1cf7ee6. After the upgrade, `up` signed it
under a new manifest ID and served it, and `publish` exited 0.

**Cause.** Only an unchanged manifest ID kept a revoked model out, but the ID changes with every default and every file that a release adds.

**Fix.** Before it uploads, `publish_model` compares the name and the block files with those of every revoked manifest, of any signer, and
refuses a match. `--allow-revoked-weights` is for a revocation whose cause was a template or a price. If the name already refers to an
unrevoked manifest with these weights, nothing returns to service, so it is allowed: operators also revoke old versions to free disks.

**Rejected.** Refusing in the coordinator: it would follow the upload, and a publisher can always change one weight, so the check guards
against accidents only. Requiring equal metadata files: a release may rewrite `config.json`.

**Cost.** One call per revoked manifest at each `publish`. Another name or `--quantize` is a deliberate choice, and is not refused.
Neither was another `--blocks`, which a [later fix](revoked-model-returns-with-other-blocks.md) supersedes.

**Test.** `test_revoked_weights_stay_out_although_their_manifest_id_changes` in `tests/e2e/test_up.py`. The script passes, also with the real 1cf7ee6.
