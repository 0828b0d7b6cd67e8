# An old event ID got unpaid tokens at a site that was cut off

**Found by** a model-run review of the journal. Streams had 56 to 293 such tokens.

**Cause.** The scheduler replayed a part that another front end had already closed or continued, and it could not know that without the store.

**Fix.** The [ownership rule](../ownership.md): no attachment gets a token before the store has recorded it.

**Cost.** Resuming gets 503 while the store is unreachable.

**Test.** `test_hold_outlasts_an_attachment_that_the_store_has_not_recorded` in `tests/gateway/test_holds.py`.
