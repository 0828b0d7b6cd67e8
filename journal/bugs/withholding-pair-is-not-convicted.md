# Two neighbours that withheld their edge were never convicted

**Found by** the benchmark of cheaters: 40 of 479 were only suspended, so their requesters got no refund.

**Cause.** A span's mismatch names no single member, and suspended members got no further job.

**Fix.** They [work again after 30 s](suspension-after-lost-spool.md), witnessed, so their next wrong job that is drawn convicts one alone. At the usual
8%, two failed checks within 2,000 jobs would have a probability of only 98.8%, so half of a disputed member's jobs are drawn.

**Cost.** A pair that stops at its first dispute is never convicted, which no rule can change without also convicting an honest member that lost its copy. It
now keeps its earlier credit, also for wrong jobs that were not drawn; a suspension used to freeze that. It cannot repeat this, since it stays witnessed.
The best simulated gain of a coalition rose from 243 to 330 mean jobs at 4 `full` requests/s, and from 574 to 692 at 100 `short` ones.

At first, the trial counted a disputed cheater as excluded, and the simulator ended at the dispute for most strategies. Both now require the conviction of a
cheater that continues, and the simulator bounds the window after each of its checks. That showed [a further gap](span-tolerance-delays-conviction.md).
None of 3,600 simulated persistent pairs, at 0.05 to 4 jobs/s and in both modes, outlasted 2,000 jobs.

**Tests.** `test_colluder_that_continues_after_its_dispute_is_convicted` in `tests/e2e/test_strategies.py`,
`test_withholding_pair_that_continues_is_convicted` in `tests/audit/test_simulation.py`, and `tests/gateway/test_disputes.py`.
