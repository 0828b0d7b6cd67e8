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
- **A closed connection sends nothing.** A client's kernel delivered an abandoned request 26 s later, when the partition had ended, and its prompt was charged. Clients now reset their connections.
- **Any hold with the right key is the current one.** A client that moved reached the site that was cut off, and read 109 unpaid tokens from the stream's first part.

## Measurements

MEASUREMENTS

## What remains

- The loss of both halves ends a stream. That takes two sites, or a second failure within 10 s of a continuation that only its front end's site could take.
- So does a client's move while its stream has no hold: its scheduler is lost or has no lease, and the continuation has not started.
- A client with a single URL, as behind a load balancer, is not redirected.
- A new request that waited at a front end through a partition may start afterwards. It is charged until the client's reset arrives.
