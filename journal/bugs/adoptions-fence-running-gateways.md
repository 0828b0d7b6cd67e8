# The loss of 7 gateways fenced running ones 99 times

**Found by** the run with faults on 6,042 members and 154 gateways at 2,000 requests/s (`73339b27`). One machine with 7 gateways was cut off. Their first
adoptions took 6 to 9 s. The first running gateway was adopted after 15 s, and the logs of the next 85 s have nearly all of 99 fences and 279 adoptions, including those that lost a race.
Meanwhile, schedulers refused 200 to 490 streams/s for want of a route, against about 10 before. Other faults overlap from 35 s after the cut.

**Cause.** An adopter held its append lock while it replayed the lost log and claimed the members of its checks. On a busy gateway that took over 4 s, so its own head
looked dead, and the next gateway adopted it, with the same result. A fenced gateway gives its members no job until it has claimed its log again and their checks have ended.
So new requests waited for running schedulers, and not for the lost ones, which placement had found silent within 6 s.

**Fix.** Adoption is a task of its own, and takes the lock only to append. It is dropped if the suspect's head changes during the replay, so most losers of a race claim nothing.
It is repeated if the adopter was fenced meanwhile, because a fence makes its claims void.

**Rejected.** A longer adoption timeout keeps a lost gateway's members idle for longer, and commits would still pause for every adoption.

**Tests.** `test_slow_adoption_neither_delays_commits_nor_fences_a_running_writer` and `test_adoption_is_prepared_again_after_a_fence_of_the_adopter` in `tests/accounting/test_adoption.py`.
