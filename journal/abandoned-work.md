# A limit on abandoned work

A client that disconnects before its answer pays nothing, and the members that ran it earn nothing. It receives nothing either, so the
harm is wasted capacity. Can a gateway limit that without charging for an error, and without refusing a client whose network is poor?

**Not in total.** A gateway sees requests, and connections that close. A client whose return path drops every long response, or whose
proxy times out before the first token, produces exactly the trace of one that closes them on purpose. A rule treats both alike. So it either
refuses the first at some point, or serves the second for ever.

These rules were considered, and none was built.

| Rule | An honest client | An abuser |
|---|---|---|
| A fixed budget of abandoned credit | Is locked out after enough outages. | Is stopped. |
| A budget that refills with time | One outage abandons all of its open requests, up to 2,048, and an SDK repeats each twice. A smaller budget refuses it afterwards. | A budget of that size lets it fill its own limit of open requests three times per refill, at each gateway. |
| At most `k` abandoned credit per paid credit | Is refused once it loses more than `k / (1 + k)` of its answers, and then cannot pay to recover. | Pays its own members at no cost ([self-dealing.md](self-dealing.md)), and so has any budget. |
| One request at a time, until one is delivered | Is only delayed. | Resets it with a one-token request. Weighting by credit gives the previous row. |
| Charge a share of the work | Pays for an error. | Is deterred. |

Overload makes the budgets worse: clients time out because the co-op is late, and would then be refused for the co-op's fault.

**What bounds it today** is the rate. An abandoned request needs an operator's key, and a balance that covers its reservation. It passes the
same admission as a paid one, which holds the busiest account back first and gives each other account an equal share of an overloaded model.
So it takes no capacity that a paying account could not take, and deleting the key ends it.
