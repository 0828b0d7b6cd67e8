# A stream that was aborted at its first token hung

**Found by** a test of billing that timed out in about one run of ten on loaded cores.

**Cause.** The first token was queued, and an abort dropped it before the handler had woken. The handler saw an empty queue, and waited for the generation's result.
The generation waited for that queue to be flushed, which only the handler does.

**Fix.** With an error and no events, the handler answers with that error at once, as it does after the headers.

**Cost.** None.

**Test.** `tests/api/test_early_abort.py`.
