# Resuming `up` made a deleted admin key valid again

**Found by** a model-run test of the operator's tools. After `api-key create admin --admin --save`, `api-key delete OLD_KEY` and a resume, the
deleted key granted credit, `cluster.json` held it again, and `configure --replica-budget 0.05` was back at 0.08.

**Cause.** Every start inserted the two keys of the first run and wrote the saved options over the store's settings. `--save` wrote to a file
that `up` deletes when it stops.

**Fix.** The store decides. `up` never inserts a saved key: if the store lacks it, or it has expired, `up` creates a new one. It keeps the
keys of `cluster.json` before deleting that file. It writes the replica budget only if `--replica-budget` is given in this run. The same
mistake published an unpublished name again; `up` now leaves it out.

**Cost.** A co-op whose store was deleted resumes with new keys.

**Test.** `test_resuming_undoes_no_deletion_setting_or_unpublishing` in `tests/e2e/test_up.py`. The script passes.
