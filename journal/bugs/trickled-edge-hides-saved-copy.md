# A trickled edge delayed a conviction, although a gateway had a copy

**Found by** a model-run test of spot checks. After a gateway's restart, the last member answered a fetch of 2 kB slowly, and was not convicted in 90 s.

**Cause.** An adopter sought the saved copy only after every member's fetch had ended, and those had no [deadline](../deadlines.md).

**Fix.** It seeks the copy once the edge is overdue. It does not ask first, because a ticket does not name its gateway, so each search goes to all of them.

**Test.** `test_slow_fetch_of_an_outer_edge_does_not_hide_the_saved_copy`. The script on real processes passes.
