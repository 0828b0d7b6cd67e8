# A close that cannot be written for 5 minutes is dropped

**Found by** a model-run review of the journal. It is still open. [One way to it](slow-lookups-expire-closes.md) is fixed.

**Cause.** It now needs a scheduler's crash, and a front end that reaches no store for 5 minutes. Members delete the edges of unrecorded jobs after twice that time.

**Why it stays.** A later close would draw jobs whose edges are gone. That suspends honest members in a dispute, and paying without a draw breaks P5. A front end that is cut off cannot ask anybody to keep the edges. Checkpoints on disk would not help, because the process still has them.

**Test.** The expected failure `test_close_outlasts_an_outage_of_the_store` in `tests/gateway/test_closes.py`.
