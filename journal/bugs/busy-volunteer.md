# A busy machine caused failovers

Found by [flaky tests](../flaky-tests.md), and reproduced by a model-run test of members: at the default
niceness, beside three busy loops per core, healthy members failed over.

**Cause.** Such a member gets about 3% of a core, so a pass of 20 ms holds its event loop for over half a second. A
gateway abandoned it after 0.25 s of silence. The failovers whose cause was logged all had that one.

**Fix.** New requests still avoid a member after that time, but an attempt waits 0.75 s longer if it is unpaced, or its gateway has at most 16 running requests. The time is
measured from the ping, because a slow chain's step may already have taken seconds.

**Result.** On 3 cores beside 14 busy loops, one run of 30 s each: 2 failovers in 20 requests before, and 0 in 17 after.
The reproduction passes, but on those cores it also passed once before the fix.

**Cost.** A paused member delays those requests by 1.2 s instead of 0.45 s.

**What remained.** Paced chains on loaded gateways kept the short timeout. There, first tokens already take
[up to 1.2 s](../paused-members.md), so a longer wait would make requests late after a pause.

**Tried for those chains.** A member that had answered a ping late, but within the longer wait, got that wait on every chain for 2 minutes. A paused member has no such
history, so its failover stayed quick. The load was 25 concurrent requests for five `tiny` models, for 30 s, with 7 of 40 members on one core beside busy loops:

| Failovers, in two runs | Unchanged | With the history |
|---|---|---|
| 4 busy loops | 34, 27 | 19, 25 |
| 2 busy loops | 3, 0 | 18, 9 |

It showed no gain, and was not kept. The causes of these failovers were not logged.

The tests still run members at niceness 0. Beside 9 busy loops on 3 cores, one run of `tests/e2e/test_resumption.py` had
not finished after 165 s at the default, and one at 0 passed in 89 s. Presumably a member that yields its core is too slow for
these tests. Beside 6 busy loops, one run at the default passed in 353 s, which is too slow for CI. They again count every failover from the co-op's start. `tests/e2e/test_families.py` still allows
several resumptions, which has another cause: a neighbour may report a broken link first.

**Last fix.** Every attempt now waits 0.75 s longer, and a paced stream 2.5 s. It leaves sooner only if the [cost model](../cost-model.md) predicts that just this keeps it on time,
so a pause makes no first token late that the short timeout would have saved. The run with busy loops was not repeated.

**On a machine that is loaded too.** The reproduction failed once in four runs, and in three of four beside seven busy loops per core instead of three. Those logs showed two causes:

- A prompt that had already taken 1.5 s left a member after 0.5 s of silence, because the cost model predicted 0.03 s for a move. A move now counts as at least the time that the step has taken.
- A ping is read, answered and written in three iterations of the event loop, and each included a prompt's pass. A member now leaves four iterations between two turns, which cut the pings' p90 from 0.25 to 0.19 s.

Beside seven loops, old and new ran at the same time on three cores each, four times. The old had 3, 3, 0 and 2 failovers. The new had 0 and 2 with only the second change, and 0 and 0 with both.
A member that is silent for about 1.2 s still cannot be told from a paused one.

**Tests.** `test_prompt_on_a_busy_machine_does_not_leave_for_a_move_that_would_take_as_long`, `test_prompt_outwaits_a_member_on_a_busy_machine_but_not_a_paused_one` and `test_prompt_leaves_a_silent_member_early_if_only_that_keeps_it_on_time` in
`tests/gateway/test_watchdog.py`, on paced and unpaced routes.
