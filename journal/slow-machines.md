# Why a co-op on separate machines missed deadlines while its cores idled

Its rules of admission, pacing and routing are superseded by [the cost model](cost-model.md) and [chains](lasting-chains.md).

[An eighth of the co-op](../docs/scale.md) had 94.7% on time at 80 `full` requests/s, with 37% of its cores busy.
[End-to-end comparisons](scale-protocol-2.md) had found no cause, because the machines varied more than the variants.
So a temporary patch made each gateway log every refusal's reason, and every attempt's route, relayed edges and step times.
A least-squares fit of step time against the routes' machines then gave each machine's delay.

## Causes

The first trace was `full:150:120` at `6a94427`: 89.4% on time, with 73 of 160 cores busy.

| Finding | Change |
|---|---|
| One VM lost 3.1 cores to other tenants. Its members added 32 ms to a step on average, and those of the other 14 at most 7 ms. Late streams rose from none to over 100 per 10 s. | `slow_members.py` probes the members of a slow route, avoids the outlier, and moves a stream only if it would be late. |
| Every gateway then lowered its limit for all models: 1,123 of 1,376 refusals. One machine in 15 is on a third of all chains, and the limit fell once a quarter of the load was slow. | For remote chains, three quarters must be slow. |
| An attempt that starts before its links open stays relayed, at 19 to 24 ms per edge and token. With 8 blocks, that is late. | A long stream waits up to 0.4 s for its links. |
| A model that becomes the most popular sent all prompts to one chain, until that had 128 jobs. | A holder with two long prompts waiting is passed over, if need be for a standby. |
| In later traces, losing a tenth of the members restarted 3,400 streams at once, on the same few members. That cost about 10 s of all requests. | Each gateway recomputes 4 streams at a time; the others wait while they are ahead. They are routed like new requests. A stream's lead now counts the network's time; without that it was nearly 0. |
| With those changes, 165 of the 177 refusals in ten minutes came from one model's predicted delay. | A cheap prompt is admitted while the model has a healthy chain to spare. |

Wrong guesses:

- **The audit window.** No route of the first trace lacked a holder with room.
- **`avoid_suspects`.** It ran 137 times, and only 3.4% of edges were relayed. But 74 of those calls named a member of a healthy VM,
  so a slow step now relays one job instead of 100, and twice as many with each repetition. A failure still relays 100.
- **Moving every stream at risk.** After the members' loss, my first version moved 1,650 more streams in 20 s, which prolonged the
  overload. Moves now need a free recomputation slot.
- **Timing only decode steps.** One VM passed steps on time, while prompts waited there for up to 20 s. The probe now asks for the queue.
- **A backoff after any late ping** would also discard a conversation's cached prefix, so I removed it.
- **Trusting one report of a queue.** A neighbour could send a burst just before each probe, so positions count only if they
  were there at the previous one. That came from rereading, as did the floor of 0 on a member's delay.

Placement still ignores speed. A VM was slow for tens of seconds at a time, and not always the same one.

## Runs

All used the same 20 VMs, a new co-op and the logging patch. The short ones are `full:130:140 --seed 14`, in this order. From about
40 s, 48 busy loops ran on one VM for 40 s; at about 105 s, a tenth of the members were killed. In the third, both came 17 s earlier.
The client stopped 5 s after the schedule, and counted an open stream by its deadlines so far.

| Code | On time | Refused | Late |
|---|---|---|---|
| `15b0d63`, before the changes | 75.2% | 2,990 | 1,526 |
| Probes of slow steps, unlimited moves, links, prompt backlogs, fewer relayed jobs | 78.3% | 3,029 | 922 |
| Also the recomputation queue, probes of prompts, and the limit's share | 96.0% | 355 | 374 |
| `15b0d63` | 81.7% | 2,339 | 985 |
| `c4c8b04`, also with spare chains in admission | 97.7% | 184 | 236 |

That is two alternations, not three, and later rows include unrelated commits. No change was timed by itself.

Ten minutes, with the four losses, and of 25 seeds the one whose longest stream ends first:

| Code | Offered/s | On time | Refused | Late | Failed | Oldest check | Busy cores |
|---|---|---|---|---|---|---|---|
| `d4b66aa` before its rebase; stopped as above; no checkers | 110 | 99.17% | 177 | 76 | 293 | 8 s | 64 |
| `4712555`, to the last stream's end | 120 | 99.03% | 162 | 230 | 303 | 5 s | 75 |

## Left

- **Links run out.** From 330 s of the last run, 34% of attempts had a relayed edge, as had 189 of its 205 streams that were late after
  their first token. Two thirds of those attempts had a member with over 24 recent neighbours: passing over holders makes new pairs,
  and an unused link stays open for 2 to 4 minutes. Closing the least recently used one should remove this. Most others had one of
  16 killed members, whose edges are relayed for 600 s after a span check.
- The lost gateway's streams take 0.42 of the 1%.
- A new co-op's first 10 s still missed up to 14% of their requests. A slow gateway's clients are not moved to another.
- A lasting overload of remote chains, and a surge, were not measured with these changes.

## Open review findings

Both are from reading, and affect routing, not credit. A member that withholds a long prompt and then sends it at once can make a gateway avoid its
successor for 30 s, if that backlog spans two probes. On a route of three members, one overstated round trip can lower the median delay to 0.
