# A moved member dropped its scheduler for 25 s

**Found by** a model-run review of a test that failed in CI, and then on real processes: 5 or 6 of 10 moved members were `active` without a scheduler until their next poll.

**Cause.** An epoch was the larger of two rows' revisions, but the address came from three rows, whose mirrors advance separately. A coordinator that had the member's row and not its new partition answered "no scheduler"
with the same epoch as the complete answer, and an equal epoch overwrites.

The maximum had a worse case, which the test found. A coordinator with the member's old row, and a later write of its old partition, gave a *higher* epoch than the true one. The member then ignored its real scheduler until its next move.

| Option | Why it lost, or won |
|---|---|
| Answer with the zero epoch while a row is missing | It leaves the second case, and a gateway's new address. |
| Make the partitions a dependency of the members' mirror | It orders the mirrors one way only, and disables the members' watch. |
| **Compare the three revisions in order** | Each row names the next, so the tuple determines the address. A missing row is 0, and precedes the complete answer. |

**Cost.** Two more integers in an assignment. The wire protocol is `shardex/5`.

**Test.** `test_answer_from_lagging_mirrors_precedes_the_current_one` in `tests/coordinator/test_epochs.py`. All six orders failed before.
