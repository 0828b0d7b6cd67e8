# Two neighbours that withheld their edge were never convicted

**Found by** the benchmark of cheaters: 40 of 479 were only suspended, so their requesters got no refund.

**Cause.** A span's mismatch names no single member, and suspended members got no further job.

**Fix.** They [work again after 30 s](bug-suspension-after-lost-spool.md), witnessed, so their next wrong job that is drawn convicts one alone. At the usual
8%, two failed checks within 2,000 jobs would have a probability of only 98.8%, so half of a disputed member's jobs are drawn.

**Cost.** A pair that stops at its first dispute is never convicted, which no rule can change without also convicting an honest member that lost its copy. It
now keeps its earlier credit, also for wrong jobs that were not drawn; a suspension used to freeze that. It cannot repeat this, since it stays witnessed.
The best simulated gain of a coalition rose from 243 to 330 mean jobs at 4 `full` requests/s, and from 574 to 692 at 100 `short` ones.

**Tests.** `test_withholding_pair_that_continues_is_convicted` in `tests/audit/test_simulation.py`, and `tests/gateway/test_disputes.py`.
