# A paused gateway held its members' job memory

**Found by** a model-run test of peers. One of a cell's two gateways was paused while its streams had reserved the members' job memory. The other fenced it,
and then answered 429 for as long as the pause lasted. With the gateway killed, it served at once.

**Cause.** A member ended a job only at its gateway's word, or when a connection closed. A paused process keeps its connections.

**Fix.** A member pings a gateway that has jobs on it and has sent nothing for 5 s. If nothing arrives in the next 15 s, it ends those jobs. Their edges stay for the adopter's
checks. Together that is a trust lease, so the gateway has lost these requests anyway, and it is the time after which a cut-off gateway's connections close.

Closing the connection would be wrong: the members that had jobs would report the gateway as unreachable, and be replaced if they are a minority. Ending the jobs at the
fence, after 4 s, would lose the caches of streams that a resumed gateway continues.

**Cost.** At most one ping per 5 s from a member to each gateway whose jobs reach it only over direct links. The memory is held for 20 to 25 s.

**Test.** `test_paused_gateway_loses_its_reservation_but_not_its_edges` in `tests/member/test_reservations.py`. In the reproduction, the other gateway serves after 26 s.
