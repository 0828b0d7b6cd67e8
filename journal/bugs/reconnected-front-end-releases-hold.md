# A front end that returned from a partition released the hold

**Found by** a model-run test of recorded histories under faults. A client that resumed within 30 s got 404.

**Cause.** The front end closed an interrupted stream as cancelled, and repeated that close on its next connection.

**Fix.** Since 7a941346, such a close keeps [the paid tokens](../holds.md#interrupted-streams). They now stay until a continuation replaces them, and not only for one attachment.

**Test.** `test_stream_that_its_front_end_has_given_up_is_continued_after_its_paid_tokens` in `tests/api/test_interrupted_holds.py`.
