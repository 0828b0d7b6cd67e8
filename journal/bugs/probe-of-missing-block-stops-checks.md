# A block that nobody had stopped every model's checks

**Found by** a model-run test of peers' input. A manifest of huge blocks that was never uploaded, and one member's false report, gave
another model 429 for 96% of its requests.

**Cause.** To judge the member's probe, the replica reserved the block's memory, which was its whole pool, and then waited for the download.

**Fix.** The download precedes the reservation.

**Cost.** None.

**Test.** `test_block_that_is_still_downloading_reserves_no_memory` in `tests/replica/test_block_pool.py`.
