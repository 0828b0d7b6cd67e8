# Two front ends close one stream, and the later one's tokens are unpaid

**Found by** reading the design of [holds](../holds.md), and confirmed in the ledger's simulation: checkpoints of 15 and 25 tokens paid 15.

**Cause.** A client moves from front end A to B, and the scheduler is lost before its `FenceStream` reaches A. Both then have a checkpoint, and only one gets the
request's seal. If that is A, its close fixes the receipts at its own position. B's close expires, so B's response also waits 120 s for that record and ends with `"jobs": null`.
Nothing is paid twice. A paused A usually has the fence in its socket, and the `compound-faults` fault that aims at this did not reach it.

| Option | Why it is not built |
|---|---|
| A waits longer before it seals | A does not know that it was replaced, so every close would wait, and more would be lost with their front end. |
| B takes the seal after A's record is durable | A's final record fixes each receipt and its draw. B's further positions would be paid without a draw. |
| B pays for them as a request of its own, as a continuation does | Sound, but two records would then hold one ticket, which the settler and the checks assume to be unique. |

**Test.** The expected failure `test_stream_that_two_front_ends_close_is_paid_up_to_the_later_checkpoint` in `tests/gateway/test_closes.py`.
