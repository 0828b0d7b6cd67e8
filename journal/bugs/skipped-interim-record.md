# A record that was due during a slow commit waited 25 s

**Found by** a model-run test of the ledger, from reading. On real processes, the store was paused for 7 s during a stream's first record. The stream's attempt
ended meanwhile, and its client read slowly. The next record came 21 s after the store's return. Until then, 180 sent tokens were unrecorded, and the attempt's checks,
which fill their members' windows, could not start.

**Cause.** A request commits one interim record at a time. A record that became due meanwhile was dropped, and only a further token or the 25 s timer scheduled another.

**Fix.** The timer is set again, for 1 s, until the running commit has ended.

**Cost.** After a slow commit, each request whose record became due writes it within 1 s.

**Test.** `test_record_that_is_due_during_another_follows_it` in `tests/api/test_billing.py`. The script on real processes passes.
