# A slow client's stream failed in an outage

**Found by** a model-run review of the journal, as the remainder of [the fix for outages](store-outage-fails-finished-streams.md).

**Cause.** An expired lease dropped the queued tokens as a revocation does, and a response cannot continue past dropped events.

**Fix.** The queued tokens wait for the front end's lease, for up to 120 s, and the stream then continues after them. None is written without a lease.

**Test.** `test_queued_tokens_wait_for_the_lease` in `tests/api/test_billing.py`. It replaces the cases that expected the failure.
