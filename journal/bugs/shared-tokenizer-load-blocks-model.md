# One manifest blocked another model's tokenizer

**Found by** the model-run test of members' and publishers' input. An earlier manifest listed the same tokenizer files
with another chunk size, and uploaded nothing. The honest model got 503 for the whole run.

**Cause.** Manifests with equal file entries shared one download, which used the first manifest.

**Fix.** Each manifest fetches its own files. Only a loaded tokenizer is shared, by the files' content.

**Cost.** Shared files are read from the cache once per manifest.

**Test.** `test_unavailable_files_of_one_manifest_do_not_block_another` in `tests/api/test_isolation.py`. The
reproduction on separate processes now passes.
