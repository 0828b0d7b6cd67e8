# A restore published a withdrawn model again

**Cause.** An `unpublish` only deletes a row of the store, so an earlier backup brings the row back. `restore` printed a general reminder, and the survivor of `reset-membership` nothing.

**Fix.** Like a revocation, it is also kept outside the store. Each coordinator saves the names whose rows it sees deleted, and deletes those rows again after a rollback
(`coordinator/unpublished.py`). `restore` lists the backup's models. Both commands also say that a backup lacks the receipt archive, which can have terabytes.

**Rejected.** Unpublishing every model at a restore, as API keys expire, would need each publisher's weights again. Revoking the manifest would be permanent, and end running requests.

**Remains.** A name that was unpublished and then published with [another manifest](republished-name-stays-withdrawn.md) after the backup stays unpublished until that `publish` is repeated. A running coordinator takes up to 1 s to notice a rollback.

**Tests.** `tests/coordinator/test_unpublished.py`.
