# A repeated frame hung a member that was rebuilding a cache

**Found by** a model-run test of spot checks. After a failover, the previous member sent the resumed job's first frame on a second connection, and again on the link. The replacement spun and grew
to a gigabyte, or with a short prompt raised once and computed nothing more. It did so in 7 of 7 runs.

**Causes and fixes.**

| Cause | Fix |
|---|---|
| The step joined the queue of the prefix's rows, so the count of pending rows was negative or 0. | Steps that arrive during a rebuild wait in their own queue. |
| The copy on the second connection was ignored, but its ticket started the job. | A neighbour's ticket counts only on its link. |
| After any exception in a turn, the batcher stayed marked as scheduled. | The exception fails the jobs of that pass, and the next turn runs. |

The first fix came with the recomputation of one block at a failover, and alone makes the reproduction pass.

**Cost.** One list per pass; not measured.

**Tests.** `tests/member/test_replayed_frames.py`, `test_exception_in_a_turn_ends_only_its_jobs` in `tests/member/test_batcher.py`, and `duplicate-ticket` in `tests/e2e/test_expert_strategies.py`.
