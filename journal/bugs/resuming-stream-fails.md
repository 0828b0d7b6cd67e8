# A held stream is lost if its scheduler is while its client is between connections

**Found by** the [runs at full size](../faults-at-scale.md): 13 streams at a site's loss. It is still open.

**Cause.** Only a front end continues a stream, and only the scheduler can give a new one its tokens. A continuation that is refused everywhere leaves no hold either. In the [simulation](../ownership.md#the-simulation), the 404s that were traced also came from evictions and from schedulers that were paused.

**Why it stays.** The store could keep the tokens, at a write per stream and second. A client could send them back, but the continuation's prompt is unpaid, so it could make members compute at will; see [the options](../holds.md#options). The client pays only for what it was sent.

**Test.** The expected failure `test_stream_is_resumed_although_its_scheduler_has_lost_the_hold` in `tests/api/test_ownership.py`.
