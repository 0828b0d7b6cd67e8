# Chunked bodies allowed only 128 open requests

**Found by** the model-run test of the API's clients. 32 of 160 concurrent requests with chunked bodies of 100 bytes got
429.

**Cause.** A body of unknown length counted as 1 MiB until its response ended.

**Fix.** Its chunks are counted as they arrive.

**Cost.** None.

**Test.** `test_chunked_body_counts_with_its_own_size` in `tests/api/test_access.py`. The reproduction on separate
processes now passes.
