# The independent promise check

## Problem

The fault harness and the cheating strategies were written with knowledge of the code that they test, and the chain and
audit code had had no review. A model that wrote none of that code listed the promises, wrote its own client and checkers
(`tools/promise_check/`), and read `transport/`, `chain/`, `gateway/` and `member/` adversarially.

## Promises

| Promise | Checked by |
|---|---|
| P1, P2: only verified bytes are cached, also after a crash or bit rot | SHA-256 of every member's and replica's shard against the replicas' at start, with a tamperer present; corruption, `cache verify`, restart |
| P3: a revoked manifest or signer is refused within 30 s | 410 from both gateways, one paused during the revocation; a running stream stops; `fetch` refuses; a model with the same shards is still served |
| P4: a 5% cheater is convicted within 2,000 jobs; no honest member is | `/v1/members`, in replica mode and screen mode; six hostile plug-ins |
| P5: no acknowledged receipt is lost or paid twice | Each response against `/v1/requests/{id}`; each block's credit against the token count; the sums against the balances |
| A conviction voids, refunds and taints | The same records |
| Equal tokens across failover, none repeated or missing | Greedy tokens and the top_p nucleus against transformers; eight seeded requests repeated throughout |
| One failed node fails no request, except those open on a lost gateway | Each failure against the fault windows |
| `"verification": "full"` releases no wrong token | transformers, with 4 cheaters among 16 members |
| `up` resumes; `command` restarts a node; SIGTERM stops all | Identities and credit before and after; process IDs |
| Stop strings, chat templates, disconnects, limits, error shapes, commands | The `interface` scenario |

Not checked here: partitions, power loss, full disks, clock skew, P3 observed at members, settlement timing, and real
models. [Fault testing](../docs/fault-testing.md) describes the harness that injects the other faults.

## Method

A fault scenario runs etcd, 2 gateways and 20 members of one `tiny` model at 25 requests/s. It kills, pauses for 6 s, wipes
and rolls back one node of each role, 22 faults in all, one at a time. It records about 3,000 requests, 70 to 100 of them
across a failover. Two such scenarios ran three times, on 5 cores of a heavily shared machine.

The checkers were proved against a build that pays a rerouted position twice and drops a token on failover: the
transformers, seed, length and price checks failed, with 21, 8, 61 and 61 violations.

## Findings

Reading found the attacks, and the history found the data loss. None of the built-in strategies reached the attacks: they
change what a member sends, and these change when it sends, or use values at the edge of a numeric range.

| Severity | Finding | Measured | State |
|---|---|---|---|
| Critical | A last block sent all tokens before the earlier blocks had computed them, so no evidence existed. | 194 of 194 jobs wrong, no conviction; 3 honest members unpaid and supervised | Fixed by custody marks, dea6132 |
| Critical | After that fix, two supervised colluders passed the mark through a file and bypassed their relayed edge. | 231 wrong answers, no conviction | Fixed, e7409e3 |
| High | Two archive holders lost their disks seconds apart, within one 15 s repair interval. | 261 and 549 acknowledged requests lost, in 2 of 2 runs | Fixed, cb54356 |
| High | One lost segment blocked all refunds of a conviction for ever. | Seen in the same runs | Fixed, cb54356; no later run lost a segment, so not retested |
| High | Noise just below `max_input_rms` pushed the next, honest member's output out of range. That member was blamed, and the sender had no job to check. | 295 of 578 requests failed; 2,360 escalations in 15 s | Fixed, dea6132 |
| High | One member flooded a gateway with valid status messages. | Median latency 0.02 s to 10.6 s | Fixed, e7409e3 |
| Medium | A screen of 3e38 everywhere agreed with any output: the score's scale overflowed. | 12 of 12 accepted and paid | Fixed, b38748e |
| Medium | A member that holds each step for 1.5 s keeps its traffic, and lowers the admission limit. The first fix allows time per queued job, and jobs queue because it is slow. | 712 of 1,689 requests refused at 40/s; p90 6 s | Open at 02827c9 |
| Medium | Failed attempts of full verification were charged under IDs that the client never saw. | 575 credit unexplained | IDs returned, e7409e3 |
| Medium | `command` could not restart a node whose data directory was deleted. | Every role but the store | Fixed, ef1d633 |
| Medium | Gateways kept forwarding new requests to a paused gateway. | 31 requests waited over 3 s | Fixed, e7409e3: 1 waited and 2 failed, all sent in the first 4 s of the pause |
| Low | When all three attempts of full verification fail, the client gets no tokens and pays for each. | About 1,000 credit, for a request that reserves 368 | Open at 02827c9 |
| Low | A gateway that wakes from a pause admits requests before it learns that it is fenced. They fail at commit. | 1 request sent after the pause, in 1 of 6 runs | Open at 02827c9 |
| Low | Unbounded strings in `MemberStatus`; no cap or timeout for full verification; a stale `cluster.json`; a pause lowered the admission limit; five smaller defects found by reading. | | Changed in e7409e3 and later |

The last run, at 02827c9 with `--seed 100`, passed 192 of 194 checks in 5 minutes. The two failures are the slow member
and the woken gateway.

These also held, in single runs that are not part of the tool: SIGKILL of every process under load, then `up`; 25 s without
a store quorum, or without any coordinator and replica; all members killed; a 35 s pause of a gateway or of four members; 40
concurrent requests over two gateways on credit for 10, of which exactly 10 were served.

## Wrong guesses and errors in the check

- A signature of the wrong length was expected to raise in the gateway. It is refused properly.
- Replacing a link in a loop was expected to make an honest neighbour exceed the new message limit. In 45 s it did not.
- The oracle rejected a right answer at `temperature=5e-324`, because its own softmax overflowed.
- "No request fails" was wrong for full verification, which may fail after three attempts. Four cheaters can cause that
  once, so the check now allows one such failure and no other.

## Repeat after the last fixes

At cdd5210, with `--seed 200`, all 194 checks passed, including the slow member (C5) and the gateway that wakes after
being fenced (C16). A request whose three attempts at full verification all fail is still charged for each; its error now
names their IDs.
