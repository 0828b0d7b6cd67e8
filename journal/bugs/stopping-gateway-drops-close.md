# A stopping gateway dropped its unsealed closes

**Found by** a model-run test of earlier fixes. SIGTERM just after a scheduler's crash left 1,040 tokens unpaid and unchecked.

**Cause.** The stop waited only for closes that had a seal, which needs the scheduler's log to be adopted first.

**Fix.** It waits for every close, except those whose counts a connected scheduler has confirmed. A close that may have its seal can no longer be cancelled either.

**Cost.** A stop can take 20 s longer while a scheduler is unreachable.

**Test.** `test_stopping_front_end_keeps_the_close_of_a_lost_scheduler` in `tests/api/test_ownership.py`.
