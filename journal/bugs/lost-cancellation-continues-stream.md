# A stream was continued for a client that had left

**Found by** the `compound-faults` promise check, as one "Task exception was never retrieved" at a gateway that woke from a pause.

**Cause.** An interrupted stream flushes its tokens under `asyncio.wait_for`. In Python 3.11, that returns normally if it is cancelled just as its
future completes. A gateway that wakes finds the lost scheduler and the closed client in the same iterations of its event loop. The task then ran on without its response.
By the code, it would open a continuation whose tokens nobody receives or pays for; the run showed only the log line.

**Fix.** `asyncio.timeout`.

**Test.** `test_interrupted_stream_is_not_continued_once_its_client_has_left` cancels in each of ten iterations. Two failed before the fix.
