# Complete Responses and Messages streams ended with `internal_error`

**Found by** a model-run test of the APIs. The store was lost for over 120 s as the stream ended.

**Cause.** The count of cached tokens was set only from a record, and these two encoders read it unconditionally.

**Fix.** Without a record it is 0.

**Cost.** None.

**Test.** `test_complete_stream_ends_normally_without_its_record` in `tests/api/test_agent_apis.py`.
