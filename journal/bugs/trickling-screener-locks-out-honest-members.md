# One screener kept 12 of 16 members from work

**Found by** a model-run test of spot checks. A screener sent 64 KiB/s of one 16 MiB reply. All its screens stayed open, and their members' windows filled.

**Cause.** Any progress on a connection extended all of its calls, and a reply could exceed its expected size by 16 MiB.

**Fix.** Each call has a [deadline](../deadlines.md), and an oversized reply is refused at its first chunk.

**Tests.** `test_trickled_reply_ends_at_the_deadline_of_its_size` and the three after it in `tests/transport/test_priorities.py`, and the behaviors `trickle-screen` and `trickle-evidence`. The script on real processes passes.
