# Routes by measured speed

**Partly superseded** by [lasting-chains](lasting-chains.md).

A route took the holders at one fraction of each block's ring, whatever their speed. One slow or distant member sets the pace
of a whole stream, and with 8 blocks nearly every route has one.

| Choice | Rejected | Reason |
|---|---|---|
| Time a member only where the gateway relays both of its edges | Times that members report; acknowledgements from each member; regression on whole routes | With each of those a member can lie about itself, or make its neighbour look slow and so favour an accomplice. A relayed step includes the round trip to the gateway and nobody else's work. A member's jobs are relayed until it has a sample from the last half hour. |
| One time per member, including its round trip to the gateway | A time per pair of members | A member could be fast only with its accomplice. Members near one gateway are near one another, so a gateway per site keeps its routes there. |
| Draw from 4 consecutive holders at a random fraction, with weights of time^-3 and at least 0.05 | The fastest holder; a draw among all | Slower members must earn too. A draw among all needs more than a member's 24 links. |
| Only blocks of at least 8 million parameters | All blocks | A stand-in's step takes microseconds, and concentrating its jobs on one chain saves wake-ups. |

With half of 30 holders four times slower, the mean step time of a chosen member is under 0.13 s, against 0.25 s for a uniform
choice and 0.1 s for the fast ones (`tests/gateway/test_speed.py`; no real links).

## On a running co-op

[Performance](../docs/performance.md#routes) has the set-up. The host was busy, and every answer was checked. Routing by time gave 1.7 times the
speed, and kept 74% of jobs at the gateway's site instead of 35%. Every slow member got at least 5 of 135 requests.

**Refusing to be timed paid.** One job per half hour was relayed, whether or not it gave a sample, and a member without a sample counts as
the fastest. A refusal also used up the measurement of the route's other members. Now a member is relayed until it has a sample, except for
requests of one token, which cannot give one. With `--extra-kind evader`, one co-op each:

| | Median ms per token, three runs | Evaders' share of jobs |
|---|---|---|
| Before (ede46c2) | 179, 182, 186 | 20% |
| After (7a4a33e) | 136, 125, 136 | 0% |

The first evader refused its input, and gained nothing: that cause already relays a member's next 100 jobs.

**Faking speed.** Four slow members that were fast only when timed got 18% of jobs, as they did without timing. The next member was an
accomplice in 15 of their 64 jobs (23%), and in 62 of honest members' 341 (18%), which is within the sampling error. Some excess is
expected, because they share a site. They cost the median stream about 30 ms per token; nothing detects that yet.

**A member chose its neighbours by its ID.** Rings were sorted by member ID, and a route takes the same fraction of each. A few hundred
generated keys put every accomplice first in its ring. The coordinator now draws a position at a member's first report. A hash of the ID
and the block was rejected, because a member can predict its block. Members of earlier releases keep their order. Outbound-only members are still
grouped at one end of a ring.
