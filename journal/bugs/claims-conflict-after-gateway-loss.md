# Claims conflicted for seconds after a gateway's loss

**Fixed.**

**Found by** a run on 6,042 members at 2,000 requests/s (73339b27), in which 7 of 154 gateways were cut off, and 35 s later 7 of 70 replicas. In the 114 s after
the first loss, gateways logged 60 times that their claims had "conflicted 8 times", and the keys of attempted claim writes rose from about 1,100 to 20,000 per second.
`no_route` refusals rose from 10 to between 200 and 490 per second.

**Cause.** A lost gateway's members are joined by their new schedulers, by every gateway that races to adopt its log, and by every front end that closes one of its
requests. Each join or leave changes a member's list of claimants. One changed list failed a transaction of 256 operations, the transactions ran one after another, and the
retry was just as large. An adopter did not write to its log meanwhile, so it was adopted in turn, which caused more joins: running gateways were fenced 98 times.
A fence fills all of a gateway's windows, and its open checks are judged again. b6701d88 ended that cascade; this fix shortens the claims that an adoption waits for.

**Fix.** A write's transactions run concurrently, 32 at most, and each retry divides their size by 8, down to one member. The conditions of each member are unchanged.

We measured `ClaimRows` alone in virtual time, with round trips of 40 to 120 ms and five seeds. Three adopters claim 40 members, one second apart. Each closing gateway
claims two of them at a random time within 8 s. All leave a second after their claim.

| Closing gateways | An adopter's seconds, median / most | Writes that failed 8 times, in all seeds | Transactions | Keys |
|---|---|---|---|---|
| 0, before | 0.33 / 0.41 | 0 | 17 | 2,995 |
| 0, after | 0.26 / 0.30 | 0 | 48 | 3,260 |
| 30, before | 0.35 / 1.90 | 0 | 119 | 7,023 |
| 30, after | 0.31 / 1.33 | 0 | 186 | 6,726 |
| 100, before | 0.69 / 5.33 | 7 | 423 | 25,688 |
| 100, after | 0.54 / 1.86 | 0 | 532 | 17,002 |

**A wrong guess.** We first blamed the lost replicas, because refusals doubled after their loss and the logs had thousands of verdict timeouts. But gateways logged
only 93 failures of those replicas, 85 of them in the first 20 s, and refusals fell to 71 per second once the adoptions ended, with the replicas still cut off. Over 2,200 timeouts
came later, from running replicas, when a tenth of the members was killed. The run cannot separate the replicas' share of the refusals from the cascade's.

**Tests.** `test_adopter_claims_every_member_while_other_writers_join_and_leave` in `tests/gateway/test_claim_rows.py`.
