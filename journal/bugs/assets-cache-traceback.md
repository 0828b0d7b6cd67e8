# An unusable `HF_ASSETS_CACHE` ended `publish` with a traceback

**Found by** a model-run test of the clients, with a path below a regular file.

**Cause.** The Hub's library raises ValueError there, which no command handles.

**Fix.** The error names the variable and the path.

**Test.** `test_unusable_assets_cache_is_named` in `tests/model/test_gguf.py`.
