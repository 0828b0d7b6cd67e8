# A member that moved to the gateway of its open check got a second window

**Found by** reading c1df6842, and then shown with production auditors on a virtual clock: 250 jobs at one scheduler and 399 at the next, all past one open check. The bound is 400.

**Cause.** Since that change, a member keeps working while a gateway that does not own it checks a job which it drew after the move, or in a close. The member's scheduler counts those jobs.
The checking gateway's own window stays at zero, so a move to that gateway started the count again. A move to any third gateway was safe, because a joining scheduler takes every claim to be exclusive.

**Fix.** A gateway that becomes a member's scheduler blocks it with each check that it opened as a non-owner. Blocking with every open check was tried first. It also paused a member that had left and returned without a job in between,
and lowered the simulation's largest lag to 167, so that it no longer tested a full window.

**Tests.** `test_return_to_the_gateway_of_an_open_check_does_not_reset_the_window` and `test_close_fills_the_window_of_a_member_that_then_moves_to_its_gateway`. Both failed before the fix.
The audit simulation did not exceed the bound without the fix, in 66 runs of 11 scenarios.

**Two more ways,** which `tests/gateway/test_window_schedules.py` then found in 8 of 400 seeds. It counts the jobs at all gateways, with the bound scaled to 50. Both came from counting a new claim from its arrival.

| Defect | Jobs past one check | Fix |
|---|---|---|
| A restarted scheduler took the claims that it loaded for new ones, so each restart gave another window. | Up to 87 | A claim is recent only if the scheduler's own was in place before it. |
| The jobs that ended while a close's claim travelled were not counted. | Up to 56 | The count starts at 16. That is a margin, and no bound: a watch that is late by more jobs still adds the rest. |

All 400 seeds pass with the three fixes.
