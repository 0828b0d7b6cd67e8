# A flapping coordinator kept a member from a third one

**Found by** a model-run review of the fix for [restarts](coordinator-restart-expires-leases.md), and shown on a simulated clock. With one coordinator
that closed each connection and a second that was down, a member never dialled the third.

**Cause.** The member does not reorder its candidates after a period with a single connection, and each reconnection began another such period.

**Fix.** It keeps the order only once in a row.

**Cost.** None after a single restart.

**Test.** `test_flapping_coordinator_does_not_hide_the_third` in `tests/coordinator/test_restart.py`. The bug has no script.
