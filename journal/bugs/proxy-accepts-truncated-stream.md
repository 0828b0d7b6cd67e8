# The proxy passed on a truncated stream as complete

**Found by** a model-run test of the clients. Behind nginx with HTTP/1.0 upstream, a gateway's crash gave OpenAI's SDK a part of the text, without an error.

**Cause.** The reverse proxy ended its chunked body normally, and the proxy took any normal end for the stream's.

**Fix.** A stream that ends before the final event of its format counts as a lost connection, and resumes.

**Test.** `test_stream_that_ends_normally_before_its_final_event_is_resumed` in `tests/api/test_proxy.py`.
