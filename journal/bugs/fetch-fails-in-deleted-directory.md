# `fetch` failed in a deleted working directory

**Found by** a model-run test of recent fixes. It happened even with absolute paths.

**Cause.** [The refusal of the working directory](fetch-fails-into-mount-point.md) asked for that directory's path.

**Fix.** It compares the inodes.

**Cost.** None.

**Test.** `test_absolute_path_needs_no_working_directory` in `tests/node/test_export.py`. The script on real processes passes.
