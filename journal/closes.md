# Closing and continuing the streams of a lost scheduler

## The problem

With one scheduler per member, most streams have their front end on one gateway and their scheduler on another. When the scheduler crashed, the front end had
delivered up to 25 s of tokens that were neither paid nor drawn, and its client got an error. The fault driver's credit checker had to exempt such streams.

A scheduler that seems lost may only be paused, or cut off from one front end. So the hard part is that two gateways may want to pay for the same position.

## Who writes the close

The plan addressed a close to the attempt's log: to its writer, or to its adopter, and to the store if it reached neither. Only the last option below was built.

| Option | Why not |
|---|---|
| Send the close to the adopter | Adoption is one transaction, and not a lasting role. A log with many checks has several adopters, and each may be adopted in turn. The adopter would need the same exclusion from a woken writer anyway. |
| Let the settler drop what is paid twice | A writer charges its allowance when it writes, so it must know the exact amount then. |
| Make every append conditional on a key that a closer rewrites | A closer could then stop a healthy scheduler's final record, which covers more positions and has the outer edges. |
| **The front end's own gateway seals the request, and writes the close in its own log** (chosen) | It is trusted, has the token IDs, and needs only the store. No close is ever sent, so none is lost, late or left in a mailbox. |

A seal is conditional on the key that every claim of a log rewrites, and a woken writer reads its seals after its claim. One of the two therefore sees the other. The head names
its process, because a restarted gateway and a woken one both hold their log again, and only the second still has the request.

## The planned rules

| Rule | Outcome |
|---|---|
| The first close fixes receipts and draws; later ones only raise the credit, and expire | Kept. A later one is also how a front end pays for tokens whose acknowledgement a running scheduler never got. |
| It is repeated until durable, and left in the store if it reaches nobody | It is written to the store directly, and repeated there. |
| A close carries the token IDs | Kept, as the first edge. |
| A member that cannot supply its outer edge gets nothing beyond its last record, and is witnessed | Kept, in two closes: the first withholds that member's credit, so nobody else waits for it. |
| A seed is published only once no attempt can be closed | Not needed. The closer draws under its own seed, after the last commitment, and a continuation has a new ticket. A member that recomputes such a draw must try the other gateways' seeds. |
| A continuation names its request, previous attempt and paid position, and inherits the reservation | It names the first request and the paid position, and reserves the rest of the old reservation again. The fence returns that, and an allowance cannot pass between logs. It first reserved 512 further tokens, which ended streams of nearly empty accounts with 402. |
| One request ID finds all attempts | Kept. A continuation's batch writes a key under the first ID, in the same transaction. |

## Wrong guesses

- **The provisional draw could serve as the final one.** A scheduler that is cut off from the store keeps streaming after its fence. Its adopter's fetches then tell members which jobs are drawn, while they still compute.
- **A raise could be an ordinary later record.** Its credit then joined a later settlement batch than its job's. The simulation found a member with 175 pending and 618 settled, where the lookups showed 178 and 615.
- **A request without a record may release its edges.** That was safe while nobody else could record it. A woken scheduler would have deleted the evidence of its closer's checks.
- **The close may replace any provisional check.** If the closer has itself adopted that check, and the final draw opens none, the check's suspensions lose their owner. So a drawn job stays drawn, and a closed job is checked with about 15% instead of 8%.
- **Queued tokens must be dropped with the link.** That held while only the scheduler could pay. They are now sent, so a continuation starts exactly after the paid position.

## Measurements

**Real processes,** on 4 shared cores: 10 models of 4 blocks with hidden size 64, 80 members, and 5 `full` requests/s beside 10 background streams. All clients use one of two
gateways, and the other gets the signal. Each row is one run.

| Build | Signal | Open streams | Failed | Continued | Pause, median and longest | Not paid exactly |
|---|---|---|---|---|---|---|
| Closes alone (d4b72ac) | SIGKILL | 105 | 51 | | | 0; the one that was timed was paid after 3.5 s |
| With continuations (b6c7d22) | SIGKILL | 34 | 0 | 31, and 2 of all were late | 2.8 s, 3.4 s | 0 |
| With continuations | SIGSTOP | 29 | 0 | 7, and 1 of all was late | 5.1 s, 5.4 s | 0 |

In every run the delivered positions, the lookups and the members' credit were equal, and no check stayed open. No continued token differed from a NumPy reference. The first row has more
open streams because the scheduler then paced them.

**The checkpoint's cost** is below the noise. `python -m benchmarks.token_path --streams 100 --interval-s 0.04` took 23.7, 22.5 and 21.0 CPU ms per request without a ticket and with empty digests, and
21.8, 22.5 and 21.4 with those of six blocks. They add 226 bytes per stream and tick, and a ticket per attempt.

**Simulation.** `tests/accounting/test_close_schedules.py` passed 20 seeds of 30 faults each, with late, repeated and partial closes that race their schedulers. It fails if a woken writer ignores
seals, or a seal ignores a claim. `tests/gateway/test_token_streams.py` runs checkpoints and continuations over a link that loses messages.

**`tools/promise_check`.** `faults` passed. The first run of `takeovers` failed twice, and the second passed after both changes:

- A front end woke from a pause, and was killed 5 s later with 3 positions unpaid, because it looked up a running scheduler's record only after 6 s. It now does so once that scheduler writes, from 0.5 s on. The window is shorter, and not closed.
- Three requests got 429 for their account's share. A takeover's refusals counted as contention, and no longer do.

`screened-faults` passed every check of tokens, credit and fees, and failed one of availability: admission refused 3 requests with 429 after a gateway's fault. It ran on 2 shared cores. Whether continuations'
recomputation caused that is not known.

## Ten thousand closes at once

Each close searched its scheduler's log from the request's start, and the archive for every segment since. `benchmarks.ledger_traffic --gateways 200 --lost-gateways 24`, now `benchmarks.ledger_recovery`, crashes
24 gateways at 2,000 requests/s on a virtual clock, which has no limit on CPU or bandwidth. Each column is one run, and includes the other gateways' ordinary traffic. It omits the closes' draws, standings and claims.

| | A search per close | The adopter's index |
|---|---|---|
| Closes | 9,401 | 9,508 |
| Read from the store | 2,440 MB in 72,000 calls | 126 MB in 16,600 calls |
| Calls to the archive | 25,645 | 330 |
| The closers' CPU | 84 s | 7.4 s |
| Last close; longest commit of another stream | 5.7 s; 0.4 s | 5.7 s; 0.4 s |

I had planned that each closer reads a lost log once. But a front end has only two or three streams per lost scheduler, so that would have read about 1 GB. Hints from the scheduler, before each
record and with each heartbeat, would work too, but a wrong one would pay a position twice. The adopter decodes those batches anyway, and its index describes immutable data.
A request that the index does not cover is searched as before.

## What is left

- **A continuation recomputes.** On a large model that takes as long as its prompt and output did, although the members may still have their caches.
- **Only the last member's own job waits for the last edge.** If it and all members after a drawn one withhold their edges, that job is excused and paid, as it is when a scheduler's disk is lost.
- **A new scheduler may start jobs before it sees the closer's claim,** for as long as its mirror lags. The same holds for a draw that a woken scheduler records.

A [seal without a close](bugs/front-end-lost-after-seal.md) and a [sent answer that the treasury paid](bugs/treasury-pays-sent-answer.md) were fixed later.
