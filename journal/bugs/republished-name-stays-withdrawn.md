# A restore unpublished a model that had been published again

**Found by** a model-run review of the journal, and reproduced with the real `store backup` and `store restore`. A model was backed up, unpublished and published again. After the restore it was gone.

**Cause.** A coordinator recorded each `unpublish`, to [repeat it after a restore](restore-undoes-unpublish.md), but not the `publish` that had undone it.

**Fix.** It also records the manifest that is published under such a name, and keeps a restored row of that manifest. A row of another manifest is still deleted:
that version was withdrawn, and its successor is lost like any `publish` after the backup.

**Cost.** `unpublished.msgpack` has version 2. Version 1 is read.

**Tests.** `test_restore_keeps_a_manifest_that_was_published_again` and `test_file_of_version_1_is_read` in `tests/coordinator/test_unpublished.py`.
