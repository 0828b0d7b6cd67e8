# Routes by measured speed

A route took the holders at one fraction of each block's ring, whatever their speed. One slow or distant member sets the pace
of a whole stream, and with 8 blocks nearly every route has one.

| Choice | Rejected | Reason |
|---|---|---|
| Time a member only where the gateway relays both of its edges | Times that members report; acknowledgements from each member; regression on whole routes | With each of those a member can lie about itself, or make its neighbour look slow and so favour an accomplice. A relayed step includes the round trip to the gateway and nobody else's work. One job per member and half hour is relayed for this. |
| One time per member, including its round trip to the gateway | A time per pair of members | A member could be fast only with its accomplice. Members near one gateway are near one another, so a gateway per site keeps its routes there. |
| Draw from 4 consecutive holders at a random fraction, with weights of time^-3 and at least 0.05 | The fastest holder; a draw among all | Slower members must earn too. A draw among all needs more than a member's 24 links. |
| Only blocks of at least 8 million parameters | All blocks | A stand-in's step takes microseconds, and concentrating its jobs on one chain saves wake-ups. |

With half of 30 holders four times slower, the mean step time of a chosen member is under 0.13 s, against 0.25 s for a uniform
choice and 0.1 s for the fast ones (`tests/gateway/test_speed.py`; no real links).
