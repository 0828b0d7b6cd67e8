# A sealed stream was still held, and its further tokens were free

**Found by** a model-run test of recorded histories under faults. After a scheduler's pause, over 300 of 400 delivered tokens were neither paid nor drawn.

**Cause.** The first front end closed the request while its scheduler was fenced. The scheduler refused its own records afterwards, but kept the generation and its hold.

**Fix.** The [ownership rule](../ownership.md): a close ends the part in the store. An attachment finds that, cancels the generation, and gets only the paid tokens, which it continues as a new part.

**Cost.** The prompt and the paid tokens are computed again.

**Test.** `test_closed_stream_is_continued_after_its_paid_tokens` in `tests/api/test_ownership.py`.
