# Two front ends close one stream, and the later one's tokens are unpaid

**Found by** reading the design of [holds](../holds.md), and confirmed in the ledger's simulation: checkpoints of 15 and 25 tokens paid 15.

**Cause.** A client moves from front end A to B, and the scheduler is lost before its `FenceStream` reaches A. Both then have a checkpoint, and only one gets the
request's seal. If that is A, its close fixes the receipts at its own position. B's close expires, so B's response also waits 120 s for that record and ends with `"jobs": null`.
Nothing is paid twice. A paused A usually has the fence in its socket, and the `compound-faults` fault that aims at this did not reach it.

**First fix.** A close of a held stream waits 5 s longer if its scheduler has written to its log since that close began, because the scheduler may then have had another front end. So does one whose client
has disconnected. No close of a stream that ended with its scheduler waits. A close that finds another's seal returns that one's record, so no response waits for 120 s.

`compound-faults` later left 104 positions of a complete stream unpaid. A had begun its 5 s while the scheduler was paused and fenced. The scheduler claimed its log again and served B, and when it was killed 24 s later, A's delay had long expired.
Each loss of the log now starts a new delay.

**What that left.** A still wins if it learns neither of the fence nor of the client's disconnect, and loses the scheduler at the same time as B does. It also wins if B is cut off from the store for over 5 s longer than A, and may if the client has left both.
A client that forges an old `Last-Event-ID` can reach the second case at a site that is cut off, until that site's leases expire. No history of a run has shown any of them.

A cannot tell such a run from one without B, in which it must close the stream so that the jobs are checked. Once those checks have ended, the members delete their edges. B's further positions could then be paid only without a check, which P5 forbids.
So an exact fix must make A wait for B's longest outage, or make B wait for the store before it sends a token.

| Option | Why it is not built |
|---|---|
| B records each attachment in the store before it sends a token | That is exact, but every stream of a lost site would wait for a write while the store elects a leader. |
| B takes the seal after A's record is durable | A's final record fixes each receipt and its draw. B's further positions would be paid without a draw. |
| Every close of a held stream waits for the 120 s of an outage | The end of each stream that lost its scheduler would wait as long, and so would its checks. |
| B's continuation charges for those positions | Its members do compute them, so that is sound. But it starts seconds before B learns of A's seal, and a stream that has all its tokens has none. |
| B pays for them as a request of its own, as a continuation does | Sound, but two records would then hold one ticket, which the settler and the checks assume to be unique. |

**Fix.** The first option was built after all, as the [ownership rule](../ownership.md), and the delays were deleted. B records its attachment, so A knows that it must wait. A raises the paid position to its own count, and closes only if B has not after 2 minutes.
A front end that is away for longer counts as lost.

**Tests.** `test_stream_that_two_front_ends_close_is_paid_up_to_the_larger_count`, which replaces the expected failure, and its two neighbours in `tests/gateway/test_closes.py`.
