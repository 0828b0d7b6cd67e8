# One screener extended its own deadlines, and kept half of the members from work

**Found by** a model-run review of the deadlines. With prompts of 1,155 tokens, one of 16 members sent 40 KiB/s of replies that had exactly the requested size.
Honest members' checks stayed open for 55 s, and 6 to 9 members got no job. With a silent screener, no check was older than 8 s.

**Cause.** A call's deadline allows for the bytes of all unanswered calls to its peer. Each screen that the member left unanswered therefore extended the next one's.
The behavior `trickle-screen` announces an oversized reply, which is refused at its first chunk, so it never met a deadline.

**Fix.** The screener's scheduler also ends a screen at its timeout plus its own bytes at 250 kB/s. A replica then judges the job, because a second draw would favor colluders with faster links.
Fetches keep the transport's deadline: their ends get no job while one is overdue, so no further ones arrive.

**Cost.** An honest screener whose link gives one screen under 250 kB/s loses that screen's pay.

**Test.** `test_replica_judges_a_job_whose_screener_exceeds_the_deadline_of_that_screen`.
