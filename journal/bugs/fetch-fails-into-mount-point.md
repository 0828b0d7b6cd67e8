# `fetch` failed at its last step for an empty mount point

**Found by** a model-run test of the clients. The model was downloaded to the parent's disk, the rename failed with EBUSY, and the download
was deleted. With `--output-dir .`, the command succeeded, but left the shell in a deleted directory.

**Cause.** The output appears by a rename that replaces the empty directory.

**Fix.** Both are refused before the download, with the advice to name a subdirectory. Moving the files one by one would work, but a crash
could then leave an incomplete model.

**Cost.** `--output-dir .` is refused. `Path.is_mount` does not detect a bind mount within one file system, which still fails at the rename.

**Test.** `tests/node/test_export.py`. The script on real processes passes.
