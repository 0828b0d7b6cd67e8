# One owner and one paid position per choice

**The problem.** A held stream could have holds at two schedulers, two front ends, a close and a continuation at once. Each knew its own paid count, and each guard covered one interleaving.
Ten further ones were found at de4456cf: answers that joined two samples, were paid twice, or were free. [The manual](../docs/credit.md#owners) has the rule that replaced the guards.

## Options

| Option | Why it lost, or won |
|---|---|
| Ask every scheduler before attaching | The one that matters may be the one that is silent, and a close is at no scheduler. |
| Let any front end close, and pay each the difference | Two final records would hold one ticket. The settler and the checks assume one, and the first verdict lets the members delete their edges. |
| The front end swaps the key, and then attaches | If the scheduler is lost in between, the owner has no receipts. It would also write for each refused try of a continuation. |
| **The scheduler swaps the key, before a replay and after a continuation's admission** | It knows the request ID, a refusal writes nothing, and it learns there that its part has ended. |

The key is under the hold's ID and the first request ID. So one read finds every interrupted choice of a request, even for a client without an event ID.

| Deleted guard | What replaces it |
|---|---|
| The 5 s before a held stream's seal | Only the latest front end with the receipts may close. |
| The event ID that announced the next scheduler, and the ranking of holds by it | The key names the last part. |
| An opening replaces a hold unless that has more tokens | No opening does. The event IDs name the generation. |
| A fenced front end drops its checkpoint | It keeps it, and needs the key to use it. |
| An interrupted hold serves one front end, and none if a lost one may have sent more | A continuation fixes where the part ends, and a later close pays only up to there. |

The TCP acknowledgement before a continuation stays. It no longer protects credit between gateways, but spares a client that has left.

## Wrong guesses

- **The owner and the closer are the same.** A front end that attaches to an interrupted hold gets no receipts. It may continue, and the earlier one must still close.
- **The closer has sent the most.** A client can read more at its old connection. So the others report their counts when they lose the scheduler.
- **Any earlier front end can take over.** The one with the shortest receipts could win. Those below the paid position now wait 10 s longer.
- **The swap and the seal must be one transaction.** They need not: if the scheduler claims its log in between, it pays what it knows, and the close raises that.

## Costs

Resuming now needs the store: one read at the front end, and a read and a write at the scheduler. Concurrent ones share them. While the store is unreachable, a resuming client gets 503, and each try that reaches the scheduler restarts the hold's 30 s.
This was not measured at full size, where a lost site interrupts thousands of streams while the store elects a leader.

| Ten schedules of the simulation | Transactions | Those that wrote an owner |
|---|---|---|
| No fault, and no client leaves | 6,672 | 0 |
| With faults and resuming clients | 10,216 | 285 |

A close whose owner is lost together with the scheduler waits 2 minutes.

## The simulation

`tests/gateway/credit_simulation.py` runs the real routes, links, holds, engines, closes and settler of four gateways. It pauses a process by deferring the callbacks of its context, and kills one by never running them.
A schedule has 24 clients and 40 s of cuts, resets, pauses, kills, convictions and lost stores. It takes about a second, so the 100,000 that were planned were not run.

| Build | Schedules | With a violation |
|---|---|---|
| de4456cf, with five of the harness's lines adapted | 24 | 5: two joined samples in one, and unpaid tokens in four |
| While the rule was written | About 600 | [Two closes with one seal](bugs/two-closes-share-one-seal.md), [a charge that stayed provisional](bugs/paid-answer-is-charged-again.md), a lookup that omitted a subsidy, and an unretrieved exception |
| Afterwards | 720 | 1, in which the checker took two generations with one seed for one. A front end that had not learned its request ID started the choice again, on a connection that the client kept open beside a new one. It paid for both. |
| After that review's fixes | 300 | 2. The checker missed a choice's error on an earlier connection. With seed 3003, the treasury [paid for an unsent answer](bugs/treasury-pays-unsent-answer.md). |
| After that fix | 240 | 0 |

Random faults alone did not find the mutant that lets any front end continue. It needed clients that leave a connection open, and a cut at the moment when they move. The search for two mutants was in CI at first, but any change of timing moved their seeds, and it then took minutes.
It missed five bugs that a model-run review found on real processes, in repeats of paid answers, limited keys with several choices, and slow readers.
Two of its rules were relaxed after they flagged stated bounds: tokens are unpaid if two gateways crash, and the treasury pays if a gateway is fenced for 20 s or more.

It has no tool calls, slow readers, member's checks or refunds, and it does not bound the tokens that a killed front end leaves unpaid.

**Real processes.** Two runs of the recorded load had 62 faults and 3,223 requests, the second with tools, schemas, Responses and Messages. Their independent checker found no violation. Both preceded that review's fixes.
The review's three runs had 53 faults and 3,018 requests, and no violation either. The last followed its first five fixes, and crashes left tokens of 10 streams unpaid, all within the stated bounds.
