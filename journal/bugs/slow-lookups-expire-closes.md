# A distant store made closes expire

**Found by** a model-run test of the core. With 80 ms to the store, 36 of 120 closes expired after a lost link.

**Cause.** A lookup is several serial reads, so latency alone made each count as slow, and paused the next for 3 s.

**Fix.** Ten of the shortest round trips do not count toward a lookup's time. A close also yields to a slow store for at most 60 s.

**Test.** The cases `distant store` and `slow store for a minute` in `tests/accounting/test_close_schedules.py`.
