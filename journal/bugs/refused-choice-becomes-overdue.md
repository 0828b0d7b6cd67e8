# A choice that was never admitted could bypass the limit of load

**Found by** reading the rule that a full scheduler takes a continuation that was refused for 10 s, and confirmed by a test.

**Cause.** During a move, or when a hold is evicted, a refusal is temporary, and the front end treats it as an interruption. If the response has begun, the choice then becomes a continuation without tokens.
That holds for the later choices of a batch, and for any request with a made-up `Last-Event-ID` in which one choice has ended. After 10 s such a choice skipped the limit of load and its account's share.

**Fix.** Only a choice that some scheduler has started becomes overdue.

**Test.** `test_choice_that_was_never_admitted_does_not_become_overdue` in `tests/api/test_continuations.py`.
