# Resuming `up` served an unpublished, revoked model

**Found by** a model-run test of models. A model with float32 edges was unpublished and revoked. The resumed co-op answered 200 for it.

**Cause.** `up` took the wire dtype from the name's record, which `unpublish` deletes, and so signed the weights under a new ID.

**Fix.** `up` does not publish a name that has a stored manifest but no record, and `publish` refuses
[revoked weights](revoked-model-returns-after-upgrade.md) whatever their ID.

**Cost.** After `unpublish`, only `shardex publish` serves the name again; `up --model` logs that.

**Test.** `test_revoked_weights_stay_out_although_their_manifest_id_changes` in `tests/e2e/test_up.py`. The script passes.
