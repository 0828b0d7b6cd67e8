# A member that took 6 s per fetch kept its check open

**Found by** a model-run test of audits. After a scheduler's crash, a cheater was not convicted in 600 s.

**Cause.** The adopter's relayed call timed out after 4 s, while the scheduler extended its own. That counted as "between schedulers", which advances no timeout and reads no saved copy.

**Fix.** The scheduler's call has a [deadline](../deadlines.md), and the adopter waits for as long as the scheduler answers pings.

**Cost.** One ping per 2 s of a relayed call.

**Test.** `test_members_that_answer_a_relayed_fetch_slowly_are_not_between_schedulers`. The script on real processes passes.
