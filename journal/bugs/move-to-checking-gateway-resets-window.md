# A member that moved to the gateway of its open check got a second window

**Found by** reading c1df6842, and then shown with production auditors on a virtual clock: 250 jobs at one scheduler and 399 at the next, all past one open check. The bound is 400.

**Cause.** Since that change, a member keeps working while a gateway that does not own it checks a job which it drew after the move, or in a close. The member's scheduler counts those jobs.
The checking gateway's own window stays at zero, so a move to that gateway started the count again. A move to any third gateway was safe, because a joining scheduler takes every claim to be exclusive.

**Fix.** A gateway that becomes a member's scheduler blocks it with each check that it opened as a non-owner. Blocking with every open check was tried first. It also paused a member that had left and returned without a job in between,
and lowered the simulation's largest lag to 167, so that it no longer tested a full window.

**Tests.** `test_return_to_the_gateway_of_an_open_check_does_not_reset_the_window` and `test_close_fills_the_window_of_a_member_that_then_moves_to_its_gateway`. Both failed before the fix.
The audit simulation did not exceed the bound without the fix, in 66 runs of 11 scenarios.
