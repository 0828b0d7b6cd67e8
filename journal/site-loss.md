# Losing a site

## The problem

A site has a third of the gateways, replicas, coordinators and store nodes, and its loss closes no connection. Two thirds of all streams then lose a half. The target is that no stream of a
resuming client fails, and that 99% of the requests stay on time at 60% of the load.

The first run had 1,512 members, 42 gateways and 280 `full` requests/s for 110 s, at `107da071`. 79.2% were on time, and 504 streams ended in the client's timeout.

A stream starts with about 1.8 s of slack, and gains 0.4 s for each second that it runs. So a pause of 4.5 s makes the arrivals of the last 6 s late, and one of 2 s hardly any.

## What was changed

| Cause | Change | Alternative, not built |
|---|---|---|
| Front ends and clients waited 3 to 4.5 s for any silent peer. | A stream leaves once the silence is a quarter of its age, from about 1.25 s on. A wrong suspicion wastes at most that age in work, and the youngest streams move first. | One short timeout would recompute every stream of a gateway that merely stalls. |
| An idle link was probed every 5 s, so the next try often went to another lost gateway. | One missed heartbeat probes the whole site, whose schedulers come last until they answer. A client probes its idle gateways, and prefers one that it has just heard. | |
| After a 421, a client tried the next URL of its list, which is usually on the same machine, and gave up after three. | Each try is drawn anew, up to 16 times. | Clients could learn the sites, which saves half a try on average. |
| A second try, or a continuation, could land at the front end's own site. | The front end closes the connection, and the client attaches elsewhere. | A 421 after a refusal would repeat an overload at 16 gateways. |
| Partitions moved after 5 s, or 6 s and an election if the leader was lost too. | A wholly silent site is down after 2.5 s. The leader is replaced after 3 s while such partitions wait. | |
| A model's partitions could gather at one site. | One of them moves. | |
| A response ends only after its close, and closes took 26 to 75 s. A second close searched its gateway's whole log, and each lost archive host held one of four lookup slots for 10 s. | The second close continues the first in memory. A search asks the next holder after 0.5 s. | Ending the response without its record would hide the delay, and drop the promise that a whole answer is paid. |
| A member with both of its coordinators at the site lost its lease. | It asks a third for a signed one. | |
| Each of four tries could wait for 10 s or more, so a refusal came after 39 s. | No try begins after 10 s of waiting. A single try at an idle scheduler may still wait 30 s for an audit window. | |

## Wrong guesses

- **Any silent gateway could be down after 3 s.** Three simulations failed: stalls of 4 s, a store outage and a coordinator's redial all moved partitions. Only several gateways that fall silent together are evidence enough.
- **A continued stream's client could move at once.** When all coordinators paused, continuations started and failed within seconds, and 3 of 19 open streams had no hold when their client arrived. It now moves after 5 to 10 s.
- **A failed stream never needs its hold.** A partition with one chain hands a stream to its front end whenever a member leaves. If that front end is lost before it opens the continuation, no scheduler has the stream. Such a hold now stays for one more front end.
- **A front end knows when its client has left.** After a partition of 29 s, it continued three streams that their clients had resumed elsewhere, and each was charged twice. It now needs a fresh TCP acknowledgement. Closing the connection instead would end every stream that a store outage has paused.
- **Any other gateway is better than the scheduler itself.** A front end at a site that was cut off still reached its neighbour, and moved its client, which selected another site. That ended 2 streams in a run of `sites`. If there are other sites, a move now needs one of them to be reachable. Only a unit test has checked that.
- **A closed connection sends nothing.** A client's kernel delivered an abandoned request 26 s later, when the partition had ended, and its prompt was charged. Clients now reset their connections.
- **Any hold with the right key is the current one.** A client that moved reached the site that was cut off, and read 109 unpaid tokens from the stream's first part.

## Measurements

`python benchmarks/stream_faults.py FAULT` runs 54 `tiny` members, 2 models, 9 gateways and three sites on 3 shared cores, with 8 `medium` requests/s for 30 s. Members delay each write by 20 ms, so about 50 streams are open.
Half of the requests resume. The others only avoid unreachable gateways, as a load balancer would. No answer differed from the reference model in any run.

For `pause-site`, old is `9738a558` and new is `2302cca2`, alternately with seeds 1 to 3. The changes were measured together, so none has a gain of its own.

| | Old | New |
|---|---|---|
| Partitions moved after | 6.7, 5.5, 6.3 s | 2.9, 2.9, 3.3 s |
| Late, of 120 resuming requests | 10, 10, 13 | 0, 0, 0 |
| Late, of 120 stock requests | 7, 9, 4 | 0, 0, 0 |
| Failed, resuming; stock | 0, 0, 0; 9, 10, 14 | 0, 0, 0; 9, 10, 13 |

An earlier run of the new code, with seed 0, had 4 and 8 late. The manual has [every fault's result](../docs/performance.md#failures). Two rows failed in their first run:

- With 500 ms per fsync, 6 of 240 requests got 503. After one failed confirmation, a write needed two more round trips within one timeout, so two gateways wrote nothing for 15 to 25 s. Each round trip now has its own.
- A pause of all coordinators ended 3 streams, as described above. Before that, an independent check found that streams failed if their members' leases expired before their gateway's.

Seven choices went through the proxy while their only scheduler was killed: `n=2`, penalties with log probabilities, a schema, a tool, a strict tool and a stop string. Their text and cost equalled those of an uninterrupted run.

`promise_check --scenario sites --seed 6001` at `2302cca2` cut off or killed a site in eight ways. No admitted stream of a resuming client failed, and 1 of 68,412 tokens was unpaid. It passed 39 of 42 checks. Two failures were the abandoned
request above, whose fix has only a unit test. The third was a cheater that was not yet convicted after 198 jobs.

At `9cb87573` it passed all 42 checks, and none of 66,840 tokens was unpaid.

On the 1,512 members, `c1df6842` had the detection, the sites and the closes of this page, beside changes to adoption and claims. **87.3% of 110 s were on time, and 3 streams failed** with `hold_not_found`. Those misses are 2.3% of ten minutes, so
the target was missed. The surviving gateways went from 0.38 to about 0.9 cores each, closes ended 8 to 25 s after the loss, and 2,112 requests were refused while the moved members waited for checks. The two causes of
`hold_not_found` above were fixed afterwards.

At full size (`179b9c81`), 13 streams then ended in the client's timeout. That run has no history, but closes ended up to 48 s after the loss, and a response ends only after its close. Their seals were written within 18 s.
The rest was the wait for [claims](claims.md), whose conflicts wrote 24,000 keys per second and have since been removed.

## A lost machine

At full size, one machine with 7 of the 147 gateways was cut off, and about 5,000 of the arrivals around it missed. About half of those had other causes: a stall of many gateways 28 s later in the first run, and
[a route whose steps waited](frame-spacing.md#a-delayed-event-loop) in the second. The histories have every moved client, and a sample of the streams that lost their scheduler:

| Late, by the stream's age at the cut | Under 8 s | 8 to 16 s | 16 to 40 s |
|---|---|---|---|
| Its client moved: first run; second | 169 of 677; 166 of 632 | 108 of 789; 114 of 553 | 88 of 1,799; 12 of 1,224 |
| Its scheduler was lost: first run; second | 26 of 40; 32 of 42 | 27 of 56; 27 of 34 | 15 of 107; 12 of 85 |

The first run also refused about 700 new requests within 20 s. So most misses were streams that waited for their front end to give up. At that load a stream gains only 0.3 s per second, and up to a tick of its tokens is lost with its scheduler.
Leaving once the silence was a quarter of its age, which includes the silence, thus used all of that gain before the recomputation began. Front ends and clients now leave at an eighth. A stall of 1.5 s then moves twice as many streams without need. The gain was not measured by itself.

## A slow machine

At full size (`ffb17c7d`), one machine with 7 gateways kept a third of its time for 60 s, and about 10,000 requests missed. Its partitions moved within 10 s. But its gateways kept about 4,500 running streams on 0.2 cores each,
where they had used 0.65, and answered just often enough not to count as silent. Front ends also refused about 5,000 requests for their own CPU, which clients took as final.

The first answer moved one stream for each late reply of a scheduler without the stream's partition. A saturated front end also sends a resuming client to another. In one local pair of runs, 15 of 90 requests were late before, and 5 after.
Placement also took the partitions of four busy gateways on other machines, which lagged at under 0.6 cores; that is unchanged.

That still cost thousands of misses at full size. Partitions moved 7 s after the slowdown, and a link with many streams shed only one per reply.

The guess was that the front ends' long streams were late, since a client left only a silent gateway. It was wrong. A front end's misses spread over all models, and the share that all models had in common was 1 to 3% of the
arrivals within 10 s of the slowdown, and none of earlier ones. The older late streams belonged to the slow schedulers' models.

Each heartbeat's reply now reports its gateway's lag, and `frontend/lag.py` moves both halves of the youngest streams. It replaces the late replies. The lag also rises after three late timers, and no longer only with the median of 3 s.

| Option | Result |
|---|---|
| Clients compare their probes' times | Not built. A client cannot tell whether its stream has a hold, and one that leaves without a hold loses the stream. |
| Move streams once the lag exceeds 0.25 s | None moved in a local run. The loop of a starved gateway batches its work, and stayed near 0.2 s in the next run. |
| A lag is rare if at most a third of the others exceed 0.1 s | In the samples of an overloaded quarter, it would have moved streams while the median lag was 0.06 s. Two thirds must now be under 0.05 s. |
| Leave at 6 times the delay, counted from a lag of 0.1 s | On an eighth (188 `full`/s, Zen 3), 4 of 24 gateways were slowed for 50 s. About 410 of their schedulers' streams were late, and at most 12 of their front ends'. Streams moved just as they became late: they had gained only 0.2 s of slack per second, and lost it from a lag of 0.07 s. |
| Leave at 8 times the delay, counted from 0.07 s | Chosen from those records. |

`stream_faults.py starve-gateway --rate 16 --members 36 --models 1 --gateways 6` gives a scheduler and a front end a third of their CPU time for 30 s. These are the late ones of 240 `medium` requests, with seeds 1 to 3, on 3 cores that other work shared.
The first two columns ran alternately, and the third afterwards. The parts of the change were measured together. No request failed, and no answer was wrong.

| | Late replies (`76456bbb`) | 6 times the delay | 8 times the delay |
|---|---|---|---|
| Resuming clients | 13, 36, 14 | 3, 6, 1 | 5, 3, 5 |
| Stock clients | 11, 41, 10 | 8, 13, 2 | 7, 4, 6 |

The last run found [unpaid tokens](bugs/last-tokens-unpaid-after-close.md). A gateway's fixed cost was not reduced: at full size, one without partitions still took about 0.24 cores, which is all that a slowed one gets.

## What remains

- The loss of both halves ends a stream. That takes two sites, or a second failure within 10 s of a continuation that only its front end's site could take.
- So does a client's move while its stream has no hold: its scheduler is lost, and the continuation has not started.
- A client with a single URL, as behind a load balancer, is not redirected.
- An idle link shows a partition only after up to about 6 s. Until then, a client can be moved to a site that does not reach its hold.
