# An overload of the replicas made them compute most checks twice

**Found by** a load test: 754 members, 21 gateways and 8 one-core replicas, at 170 `full` requests/s. While behind, the replicas judged 1.5 to 2.7
jobs per resolved check, and 1.1 to 1.2 afterwards. The oldest check reached 131 s, and a third of the requests were refused.

**Cause.** A call timed out after about 2 s unless its replica had answered another call of the same gateway for the same model. With many gateways and
models there seldom is one, so a backlog looked like a failure. The check went to the other holder, and then back to the first, with another copy of its tensors.
A handler outlives its call, so both holders computed it. A call that moved to a holder without a backlog also stayed in the first queue.

**Fix.**

- A call does not time out while its replica reports a backlog of the model, unless another holder's is under a quarter of that. The transport's timeout, 8 times as long, still ends a lost call.
- A gateway that abandons a call sends `WithdrawJob`, and the replica removes the job unless it has started.
- A check keeps its age when it moves, and a block's oldest check goes first. Models and blocks still take turns, so that one model's backlog does not fill the windows of all.

**Measured** on the virtual clock: 8 gateways, 4 replicas, 20 models and 40 s of checks. Two values are two seeds.

| Load, as a share of capacity | Jobs per check, before | After | Longest delay in s, before | After |
|---|---|---|---|---|
| 0.6 | 1.02, 1.01 | 1.01, 1.01 | 2.5, 1.8 | 2.5, 1.2 |
| 0.9 | 1.31, 1.28 | 1.03, 1.03 | 27, 6.2 | 7.5, 3.3 |
| 1.3 | 1.78, 1.81 | 1.04, 1.04 | 68, 65 | 34, 27 |
| 3.0 | 1.95 | 1.03, 1.03 | 215 | 106, 98 |
| 0.55, one replica paused | | | 4.3 | 4.9 |
| 0.55, one replica 400 times slower | | | 5.8 | 5.0 |

On real processes, the `slow` phase of `benchmarks/replica_faults.py` was applied to all 3 replicas: 100 times slower, 3 gateways, 3 `tiny` models,
`medium` at 25/s for 30 s, on 3 cores. The builds alternated, and each run had its own seed.

| | Before | After |
|---|---|---|
| Jobs per check | 1.70, 1.87, 1.81 | 1.19, 1.20, 1.18 |
| Oldest check, in s | 24, 30, 25 | 16, 19, 24 |
| Refused, of 750 | 95, 240, 188 | 50, 80, 142 |

**What failed.** Waiting for any replica that reports a backlog left a check on the 400 times slower one for 21 s. The comparison of backlogs ended that.
The three changes were not measured separately.

**Cost and remainder.** A paused replica's last report stands for up to 3 s, so a call that cannot move to an idle holder waits that long instead of 2 s.
A job that has started is still computed twice if it moves. A batch of short jobs starts up to 64 at once, which probably explains the 1.19.
Replays and span checks are not withdrawn. The load test was not repeated.

**Tests.** `tests/gateway/test_replica_overload.py`, and those of withdrawal and order in `tests/replica/test_judge_queue.py`.
