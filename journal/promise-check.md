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

The fault harness held all seven checks for that release: 200 faults with seed 3 and 100 with seed 7 at cdd5210, and 70 with
seed 5 at b0ee4b8.

## The changes since 0.1.0

A model that wrote none of the changes listed what they promise. At 90f716f the existing scenarios passed 195 of 195 checks,
and the fault harness held all seven checks through 200 faults, both with seed 11. Neither reached any of the findings
below, so twelve scenarios were added. All runs had 4 cores of a shared machine.

| Promise | Scenario | Measured |
|---|---|---|
| A settler is restarted or replaced, and ends with its coordinator | `settler` | 12 faults and no failed request; refunds in 0.1 to 4.4 s unless a coordinator is paused |
| No check is dropped while it waits for a batch | `lost-gateway` | The tensors of 264 of 264 and 242 of 242 drawn jobs were fetched, across 9 faults |
| Mirrors that use watches stay current without the store's leader | `store-leader` | 410 from both gateways within 0.1 s of `revoke` returning; no later job for a revoked member |
| The lag bound and P4 hold with 60 s turns | `many-models` | At most 219 jobs without a verdict; convictions after 650, 102 and 170 jobs |
| A dispute supervises no honest member | `disputes` | 4 wrong answers in 30 s, all tainted; 4 honest jobs unpaid, which is the documented maximum |
| A withheld answer is free | `withheld-answers` | 0 credit for three attempts |
| Only long prompts of the overloaded model are refused | `long-prompts` | 122 refusals, all 429 and free |
| P1 and P2 under SIGKILL | `transfers` | 8 kills of `fetch` and 8 of a member, with 2 tamperers |

Three of them were proved against a broken build. Excusing adopted checks left 46 of 232 drawn jobs unfetched. Without the lag
bound a member got 1,065 jobs. Charging a withheld answer cost 897 credit.

| Severity | Finding | Measured | State |
|---|---|---|---|
| High | Members disconnect a revoked gateway at once, but it kept its lease and its store credentials. Its waiting checks found no tensors, and it blamed the members. | 5 of 12 honest members fined and supervised | Fixed, 25432b7 |
| Medium | After that fix, a revoked gateway that already had the tensors retried the replicas for ever. It kept writing its log, so nobody adopted its checks. | Checks still open after 72 s | Fixed, cd50d55: it exits |
| Medium | The HTTP parser's error quoted the malformed line, so a key followed by a stray carriage return was logged. | The whole key, in 2 of 2 requests | Fixed, 8a9d496 |
| Low | Each killed `fetch` left a hidden directory of up to the model's size. | 8 of 8 | Fixed, 9d58fc2 |
| Low | A refund waits for the 10 s timeout of a paused archive holder. | 10.5 to 14.5 s | Documented. The check's limit is 15 s, so it has little margin. |
| Low | A client that disconnects before the verdict of full verification gets no token, and pays. | 368 credit for 16 + 8 tokens | Documented; otherwise the work would be free. |

These held in a single run that is not part of the tool: both settlers paused for 25 s under load; SIGKILL and SIGTERM to a
coordinator whose settler is paused; the limits on keyless connections and requests; `grant` to an unknown account.

Not checked: certificate reloads, the dialled address of a public member, and a replica's memory limit.

Two changes to existing checks were reviewed. 70a4769 is stricter: a withheld answer no longer widens the allowed charge.
bbb6fcb doubles the virtual deadline of one schedule, whose own pauses can exceed the old one. It changes no assertion, and
the ledger still has 60 s to become quiescent.

### Errors in the new checks

- The first `transfers` passed P2 without interrupting a download, because 6 MB arrive faster than the kill. The download is
  now throttled, and the scenario fails unless half of the kills interrupt it.
- `many-models` requires 800 requests during the replica's pause. Its client slept between requests, so a busy event loop sent
  682 of the intended 1,400. It now sends at absolute times. The limits are unchanged.

### Repeat after the last fixes

At b6bf1cb, with `--seed 11`, 378 of 379 checks passed. The failure was that request count; the bound itself held. The corrected
scenario passed all 14 checks, with 219 jobs of 1,465 requests, and still fails the build without a lag bound (1,163 jobs).

### A gateway cut off from only its members

The review predicted from the code that such a gateway fines honest members. It did: in a network namespace, blackholing the
gateway's member ports for 19 s after 150 requests left 10 of 12 members supervised.

| Rule when no tensor arrives | Supervised after 19 s | After 30 s |
|---|---|---|
| Blame the member | 10 | not run |
| Keep the check open while none of 8 other members answers a ping | 0 | 7 |
| The same, then ask for 12 more rounds once one answers | 0 | 0, also after 37 s |

After 20 s the connections close, and the first member to redial made the gateway look connected. Excusing the check was
rejected: members that ignore pings could then shield a cheater, whereas an open check stops it at the lag bound.

With that fix, at 66cdb22 and with `--seed 12`, all 379 checks passed. None of them covers this partition.

## The changes from 222dc2b to 1eb414b

A model that wrote none of them reviewed the diff, and ran these at the same time, once each, from a clean clone of 1eb414b.

| Command | Cores | Result |
|---|---|---|
| `python -m promise_check --seed 13` | 8 | 379 of 379 checks passed |
| `shardex faults run --output-dir DIR --fault-count 80 --seed 13` | 6 | All seven checks held; 6,289 of 7,249 requests completed; last use of a revoked manifest after 17.8 s |
| `pytest -s -m slow tests/e2e/test_replica_outage.py` | 6 | 2 passed; all 1,545 and 1,857 checks resolved; 214 and 229 requests refused or failed |
| `pytest -m 'slow or not slow' tests/upgrade` | 6 | 4 passed |

The outage test refused nothing in the runs recorded before. A further run that logged the errors had 187, all 429 for a
block whose members were busy or waiting for their checks.

These held in single runs that are not part of the tool:

- 40 members at 2f2fa7d under the new services, in screen mode: none of 1,163 requests failed, the checkers of `history.py`
  passed, and a 5% cheater was convicted after 127 jobs.
- `are_scores_within` agreed with `compute_token_scores` on all of 58,526 random inputs, with magnitudes from 1e-44 to 3e38,
  NaN and infinities. The bound decided 8,954 of them.

### Findings

Neither harness reaches these.

| Severity | Finding | Measured | State |
|---|---|---|---|
| High | A gateway that is cut off from everything for about 4 s supervises honest members. It gives up on their receipts after 0.5 s. Its query of the store then waits until the partition ends, so the ping that follows is answered. | 2 or 3 of 12 members, in 5 of 6 runs; also in 1 of 2 runs at 222dc2b | Fixed by the patch below |
| Medium | A check of a paused member with paused neighbours waits for five rounds of fetches and two ping timeouts. The fetch timeout grows with the tensor. | Oldest check 22.7 s with prompts of 24 tokens, and 32.6 s with 1,024; 36.8 s at 222dc2b | Shortened by the patch; not a bound |
| Low | When every member of a cell is dead, the gateway takes itself to be cut off, and its checks stay open. | Still open after 70 s; 6.8 s with 2 of 8 members alive | As documented |
| Low | No test fails if `can_reach_members` requires every ping to be answered. A silent member would then never be blamed. | `tests/gateway/test_checks.py` passes with that change | The patch adds a test |

The partition runs had etcd, one gateway, 12 members and 30 open streams of 300 tokens, and used the fault harness's
`partition_node`. The patch, which is applied, asks for the receipts again after an answered ping, for the full 7.5 s. It supervised nobody
in 4 runs of a schedule that failed 4 of 4 without it. Asking again for only 0.5 s was not enough. The patch also ends a ping
round at its first answer and fetches for four rounds in all, which gave 19.4 and 23.2 s for the oldest check.

Two changed tests are less strict than before, each because the behavior changed. `test_rates.py` requires 99.5% instead of
99.8% in screen mode; P4 requires 99%. `test_check_batches.py` requires a short interval at 90% of the lag share instead
of 50%.

With the patch, at 092b9c9 and with `--seed 14`, all 379 checks passed, and all seven held for 80 faults.

## A race in the comparison of credit across a restart

At f3a3caa, "`up` resumes with the same identities and credit" failed once. The step before it corrupts a member's cache, and ends when
the shard is evicted, not when it is downloaded again. With four tamperers, 2 of 16 co-ops reproduced it: the download convicted one
46 and 295 ms after the credit was read. The tamperer is now stopped before that reading, and a new check covers its refund.

My first replacement only waited, which a review found weaker: a wrong conviction during the wait became part of the baseline.
The second forgot that the treasury pays for screens. Later, `StatusFlooder` called a method that I had removed, and six of its
seven checks passed with no flood. It now requires the ban.

`shardex faults` also understated stalls: it measured only between two completions, so it missed one that began with the fault.
`peak_history.py` ignored fees.

## One long prompt counted once per gateway

From 1132c8f, `interface` failed in 4 of 4 runs with `--seed 9100`, against 0 of 3 at cf87353: an idle co-op with two gateways refused a
4,000-token prompt behind one of 8,191 tokens. I first suspected busy cores, but the predicted 1.4 s was the same on every machine.
That commit divides the gateway count only by the chains in use, and every waiting prompt but the two oldest was assumed to wait at
each gateway. The two exempt prompts are now the costliest (988c76b). The check is unchanged. The effect of this change under
overload was not measured by itself.

At 988c76b, all 377 checks passed with `--seed 9200`, as did `interface` with `--seed 9100`. These runs used 8-core machines
without torch, so a NumPy model stood in for the oracle and logged its verdicts; transformers later agreed on all 20,189.
`shardex faults` at chat lengths held with seeds 9101 and 9102 at ffd5f72, and 9201 at 988c76b.

The new `slow-clients` scenario fails at cf87353, where the kernel buffers all 8,000 tokens of an unread stream.

Found by reading, and not fixed: the refund of an unsent answer whose record a stalled store applies late is a grant. Its members
keep their pay, and a later conviction of one refunds that job again.

## Partitions, token messages and closes

A model that wrote none of the changes since 066d9f5 checked them as they landed. Every run had 2 cores of a busy machine, `tiny` stand-ins and
etcd, and ran once.

| Promise | From | Checked by |
|---|---|---|
| P1 to P5 | The brief | `shardex faults run`; P3 to P5 also by `takeovers` |
| An honest chain's tokens are the model's, with none repeated or missing, also across a continuation | `protocol.md` | `takeovers`, against transformers |
| Each sent position is paid once, no other is, and each account's balance is the sum of its lookups | `credit.md` | `takeovers` |
| A new request is answered within 10 s of its scheduler's loss | `protocol.md` | `takeovers` |
| A gateway's loss fails only its own clients | `protocol.md` | `takeovers`, `faults` |
| A paused scheduler that wakes serves no revoked model | `trust.md` | `takeovers` |
| An upgrade keeps balances, models, convictions and members' blocks | The changelog | A single run, below |

`takeovers` is new. It has 3 gateways, 3 models, 4 accounts and 36 members, two of which cheat. Clients send 4 requests/s, half of them streamed
and 5% of 1,155 + 211 tokens. Before each of nine faults, every gateway opens a stream of every model. The client speaks HTTP/1.0, because
aiohttp drops the unread events of a truncated chunked body, and a charge could then not be compared with what was sent.

| Commit | With | Seed | Checks passed | Failures |
|---|---|---|---|---|
| 608509e | HTTP forwarding | 4200 | 36 of 39 | 10 streams of a killed scheduler underpaid; 4 members with 27 credit that no lookup showed; one 429 |
| c1456a4 | Token messages | 4201 | 38 of 39 | 8 streams of a killed scheduler underpaid |
| cc6578b | Closes | 4202 | 37 of 39 | One 429 after a takeover, which two checks count |
| 8cebbe3 | Continuations | 4204 | 39 of 39 | |
| 8160fdd | The cost model | 4205 | 37 of 39 | Two 429s after a takeover; 2 streams of a front end that was paused for 25 s paid one position too few |
| b6c7d22 | 72fba3a, which fixes both | 4205 | 39 of 39 | |
| 0375b83 | | 4202 | 39 of 39 | |
| f272a3b | The last fixes | 4206 | 39 of 39 | |

The first three runs still excused the streams of a lost scheduler, which only continuations save. A new request was answered 1.4 to 2.9 s after its scheduler was
killed, 4.7 to 7.7 s after it was paused for longer, and within 1 s of SIGTERM.

One build had three defects, and each failed its own check. A coordinator that waits 30 s for a silent gateway answered after 12.5 s, or not at all. A scheduler that charges a
lost front end for every generated token overcharged 8 streams. One that charges 2% of alice's requests to bob left him 2,295 credit short.

These ran once, and are not part of the tool:

- Eleven compound faults in place of the nine, such as a scheduler's crash without a store quorum, a second pause just after a first, a crash just after waking, and
  the loss of two gateways. At 8cebbe3 all checks of answers and credit passed. At 0ca9bf1, two streams that lost both halves were underpaid, as `credit.md` says.
- At 8160fdd, streams with a seed, penalties, a stop string, log probabilities, a schema, two prompts, `/v1/messages` and `/v1/responses` crossed three losses of their
  scheduler, under a limited key. Text, tokens, usage and charge equalled those without a fault. Two fully verified streams failed at no charge, as documented. Tool calls were not covered.
- The changelog's steps, on a co-op that 066d9f5 provisioned with two cells, three gateways, 23 members, a conviction and a revoked model. At 608509e, every balance, member and
  lookup was unchanged, and 30 of 30 answers had the same tokens. The steps did not name 066d9f5, and their backup command lacked its arguments; both are corrected.

The existing checks ran with new seeds:

| Commit | Run | Result |
|---|---|---|
| 608509e | `shardex faults run`, 24 faults, two at once, seed 4101 | All seven checks held; 1,005 of 1,021 requests completed. |
| cc6578b | The same with 36 faults, three at once, `medium` lengths, seed 4102 | Six held, and P3 was not tested; 461 of 479 completed. |
| d0fc9db | Seven scenarios, from `interface` to `slow-clients`, seed 4300 | All 138 checks passed. |
| 8160fdd | `screened-faults`, seed 4300 | 35 of 36. Requests got 429 while a replica or gateway restarted. |
| 0375b83 | That scenario's driver, seed 4301 | 15 such [refusals](bugs/brief-stall-refuses-requests.md), against none at 066d9f5. Two answers [failed after a conviction](bugs/conviction-before-commit-fails-answer.md), which is fixed. |

A first run at 0375b83 refused far more, but I had left another run's lookups on its cores, so it is not counted.

### Changed tests

One checker was looser for a while: the fault driver exempted the streams of a killed scheduler from its lower bound, until closes replaced that. Two tests' memory limits
shrank with the int16 KV cache, so that they still hold the same number of jobs. The audit simulator's `late_job_count`, which is only reported, no longer starts at a skip that a span's tolerance passes;
its bound on the window is unchanged. The cost model raised two limits because the product [got worse](bugs/slow-members-keep-more-work.md); the earlier ones are back as expected failures.
The ledger's test against a build that repeats a write now accepts either of two checks' failures, and still requires one.

A streamed tool call is no longer computed again after a conviction once its name is sent. That breaks no promise: the client gets an error instead of the closing brace, pays only for
sent tokens, and is refunded the convicted member's share. It does turn a retry that nobody saw into a failure, which the changelog now says.

## Pools, holds and compound faults

A model that wrote none of the changes since 88ebf64b checked them. The runs had 3 or 5 cores of a machine with a load average of 30 to 180.

| Promise | From | Checked by `compound-faults` |
|---|---|---|
| No pool or allowance overdraws an account; only a stream that crosses an outage may borrow | `credit.md` | Two accounts are spent at all 8 gateways at once, and two more run out during each fault |
| A resumed response has exactly the remaining tokens, and pays for each once | `api.md` | A second client, written from that page; transformers; the ledger's jobs against the response's |
| A received token is paid, but for 0.5 s if its front end crashes, or 25 s with its scheduler | `credit.md` | Each token's arrival time against the outages |
| A hold's unsent tokens are free | `protocol.md` | Clients that abandon a hold, or attach twice |
| A paid position is covered by a draw, also after a close | `audits.md` | Each draw recomputed from the revealed seeds, against the edges that the members supplied |
| No seed is public while one of its attempts runs | `audits.md` | The members' step times against the first sight of each seed |
| A stream fails only with its front end, or if it resumes, with its scheduler too; it pauses without the store | `protocol.md` | Each failure against the outages |
| P3 holds for paused gateways, and without the store | `trust.md` | The last token, the members' last step, and 410 from every gateway |

It has 36 members, 3 models, 7 accounts and 12 faults, and 3 requests/s of up to 600 tokens. It does not cover sites, `shardex proxy` itself, tools, several choices, network partitions, spare replicas, or a lease renewed without a handshake.

| Commit | Seed | Answers, all right | Unpaid of received tokens | Checks passed | Failures |
|---|---|---|---|---|---|
| About 554a0763 | 5000 | 4,104 | 754 of 112,903 | 50 of 56 | A [lost cancellation](bugs/lost-cancellation-continues-stream.md). The other five were the scenario's: it restarted a gateway that still drained, and revoked before its faults. |
| Before b816b36b | 5001 | 1,184 | 1,332 of 60,564 | 52 of 57 | A [replaced hold](bugs/stale-opening-replaces-hold.md), and a continuation without a client. Two checks were wrong, and two had too little load. |
| 019dbfeb | 5001 | 1,313 | 729 of 69,949 | 52 of 57 | The replaced hold again, which cost 702 credit. Two stock requests failed while a second co-op started on the same cores: admission refused one continuation for 30 s, and one request found no holder. Two checks were wrong. |
| 0852fe3d, with both fixes | 5001 | 1,390 | 1,879 of 70,393 | 56 of 57 | A client disconnected within a woken gateway's backlog, and paid for 254 tokens after reading 187. That check was wrong, as described below, and has not run since its correction. |

The unpaid tokens are `gateway-crash-mid-stream`. They include the first suspect of [holds](holds.md): a resuming request that waits for a takeover can get its own front end as its scheduler, and the next crash took both halves and 56 tokens.
The second suspect is [two-front-ends-close](bugs/two-front-ends-close.md). A continuation also needs a new reservation, so two streams of a nearly empty account ended with `insufficient_credit` after their scheduler's loss.

The fault that exposed the replaced hold is a race, so the last run does not prove its fix; the two tests do. With `--seed 5000`, `takeovers` passed 39 of 39 checks, `screened-faults` 37 of 37, and `lost-gateway` 17 of 17.

**Broken builds.** Two builds had these defects, and each failed its own check: seeds that are public at once (1,195 attempts), closes without a draw (6 jobs), a reservation without credit (147 overdrawn), a hold that charges for all its tokens,
one that charges for half, holds that are not found, and an ignored revocation (a step after 63.5 s). A first form of the last defect did not work, because placement took the model's members away.

**Errors in the new checks.** A store outage ended when a gateway was ready, which it is for 20 s without the store. An excused first token did not excuse its prompt. The client counted 421 as a refusal.
A client that disconnects within a woken gateway's backlog pays for all that was written, as `credit.md` says, so that case has only the bound of `max_tokens`.

### Loosened checks

| Check | Now |
|---|---|
| `lost-gateway` | It reads the fetches before any further restart, and requires every seed. Only SIGKILL reveals a paused gateway's. |
| The simulation's `late_job_count` | It starts at the first drawn skip again. |
| Its edges during a change of scheduler | A new test requires that none of three withholding strategies gets a check excused. With a move every 3 s and a crash every 20 s, a span's check stayed open for 1,400 s in 3 of 8 seeds; its members got no job meanwhile. |
| Its workload per seed | A request no longer has a random gateway, by design. The stalled check at four gateways is tested again with its old seeds and rate, and with a move every 3 s. It fails without claims. |
| Loans | An acknowledged record may have one only if its gateway was fenced meanwhile. The overdraft itself is `transfer-after-fence`. |
| Screen fees under faults | Three quarters must be exact, besides the driver's own ranges; 5,515 of 5,677 were. |
| Unexplained credit | It is limited to the requests that the unexplained jobs can fill. |
| The watchdog's margin | It is a literal again, and an attempt without slack must fail over within 0.55 s in every mode. |
| Colluders, and the 400-job bound after a dispute | A dispute readmits its members by design. CI requires that a pair which continues is convicted within 400 jobs of its first drawn skip, those after the dispute included. The most in 60 runs was 199. |
| Test workers below eight cores | Not restored. |

A second reader then went through every change to an existing test from 107da071 to 41b63cfe, and the earlier list. These had become less strict:

| Check | Now |
|---|---|
| `test_placement.py` accepted a partition with one chain, and one test went from 8 to 7 gateways. | Both have their old limits for a model that is not spread. A spread one may have single chains only as far as it needs them to reach a quarter of the gateways. |
| The watchdog spares "uneven waits" only on loopback. | That is by design: separate machines' delays add up along a chain. Four cases now hold both limits from either side, within 10 and 20 ms. |
| `test_full_members.py` refused only a far longer prompt. | `max_tokens` is now an upper limit, except with full verification. Such a request must be refused at the first length beyond the limit. |
| The window's simulation went from 6 to 12 seeds, which halved its load per seed. | The 12 stay. Six seeds with twice the crashes must also reach the old floors. |
| `test_health.py` no longer required that absent replicas delay only their model. | A substitute now judges the block. A simulation in which all substitutes decline it requires the old result, and that the status names only that model. |
| `test_judge.py` skipped 12-bit weights under an int16 cache. | They must score above half of the floor, without a conviction. |
| The streams of `takeovers` ended before their first interim record. | Half of them have one. |
| A draw after a move, and a close's draw, paused the member. | By design it now works within its window, which the tests bound from both sides. That change had [three defects](bugs/move-to-checking-gateway-resets-window.md), and seeded schedules now count the jobs at all gateways. |
| The expected failure of `gateway-crash-mid-stream` was removed, without a fix. | The README has it as a limit. The audit simulation bounds the loss at 30 s, and `charges.py` on real processes. |
| The load generator retries a 503 at up to three gateways, also without `--resume`. | Not restored. Such a request can be on time; `retried_count` counts the retries. |

These changes were found to be as strict as before:

- `test_close_schedules.py` keeps its first 30 faults, and adds more only to reach a traffic floor that now counts fewer streams. `test_token_streams.py` has 90 streams, and at 20981fae also passed with its earlier 60.
- `test_ring.py` keeps its deadlines, apart from a 2 s preparation that it injects. The backlog of `test_refunds.py` and the old list of `test_transfers.py` moved to `test_settler.py` and the migration's tests, with a real backlog and real stores.
- The proxy's 3 s limit holds for old requests, and young ones have a shorter one. A large co-op's audit counts may lag by a checkpoint, which `test_checkpoint.py` states exactly; the age of the oldest check does not.

138cddc9 adds the running jobs to the window's 64. The bound of 400, and so P4, is unchanged. For three strategies and 40 seeds, every result was the same before and after at 0.3 and 4 `full` requests/s.

## A history at full size

P1 to P5 had never been checked in a run of 6,000 members. The recorder ran on one machine, with one account and no resuming, and it asked the API about each request.
A steady run has 1.3 million requests, and closes 100,000 streams whose cost no client learns. A cluster is too expensive to keep for more than a minute after the load, and only tens of megabytes can be copied from it.

| Option | Result |
|---|---|
| Look up every request | About [50 minutes](scale.md) for an earlier run. Each lookup makes several reads of the store. |
| Look up the touched requests, and compare totals | The closed streams alone need 100,000 lookups, and without them no balance is exact. Not built. |
| Let the last streams finish | The longest takes several minutes. Not built. |
| **Read the archive and the logs on the load machines** | 32 µs per record on one core, so about 3 s for 3.6 million records on 48. |

A request has several records, which different machines may read. Its credit adds up over them, and so does a digest that sums a hash of each job's member and block times its credit. So no machine needs an order,
and one row per request is enough on each side. Writing the rows of 216,000 synthetic requests took 3.7 s and 4.2 MB. The export shares the product's decoder of batches, but not its settlement, and a sample of lookups ties the records to the API.

Two rehearsals had 44 members, 4 gateways and 3 load generators on 3 cores, with gateways, members and a replica killed and a model revoked. All 13 checkers held for 1,619 and 3,422 requests, and the export ended 38 to 41 s after the load.
The second followed another run on the same co-op, and forced the queries of a large one. Each of 39 corrupted histories fails its checker in `tests/faults/test_load_history.py`.
A stream that broke has no lower bound there, because the rows have no tokens' times; a table shows its unpaid tokens, and `compound-faults` checks that bound.

### The first run at full size

At ffb17c7d, 2,000 requests/s ran for 600 s with resuming clients. The run lost the store's leader, a gateway machine, a replica machine and a tenth of the members, and slowed one machine of each role.
The export ended 60 to 65 s after the load, and the files took 82 MB. The check took 20 s without the answers, and those take about 40 core minutes.

| Checker | Observations | Result |
|---|---|---|
| P1, P2 | 6,995 and 1,315 scans | Held |
| P3 | 471 requests and probes | Held; the last use was 0.5 s after the revocation. |
| P4 | 6,031 members | Held. 59 of 60 cheaters were convicted, the last after 1,260 jobs, and the other had run 773. |
| P5, each request | 1,287,411 | **One resumed request paid for one position too many**, 5 of 6,720 credit. The cause is not known. None of 252 million received tokens was unpaid. |
| P5, totals | 502 accounts, 6,032 members, 147 logs | Exact |
| P5, lookups | 44 | Held, but 48 connections finished only these in 20 s. **A lookup is that slow** after such a run, and the cause is not known. |
| Lengths; answers | 1,287,411; 19,744 | Held. The sample had all 12,221 interrupted streams with a token, less those with a cheater. |

The streams that the clients closed paid for 94,193 tokens that were not read, under one per stream. Two requests whose ID no client saw cost 10,288 credit.

## Sites, partitions, the proxy and leases

A model that wrote none of the product added four scenarios. Every run had 3 cores of a busy machine. A partition is an nftables rule, so it is silent, has no gap, and can separate any two sets of services.

| Severity | Finding | Measured | State |
|---|---|---|---|
| High | A front end that returned from a partition continued a held stream whose client had moved, because the client's FIN had not arrived yet. | 3 of 3 long streams paid twice for 35 to 48 positions | Fixed, 2302cca2 |
| High | After a continuation, a client attached to the earlier hold, at a scheduler that was cut off and fenced. | 7 streams with 56 to 293 unpaid, unchecked tokens | Fixed, 2302cca2, except for a client that forges an old event ID |
| Medium | `two-front-ends-close` needed no race: a partition moved the client, and its scheduler was fenced a minute later. | 3 streams with 17 to 32 unpaid tokens, one of them complete | Changed in 84d050be |
| Medium | Leases end over 4 s. If a block's holders lost theirs before the gateway, its streams failed instead of pausing. | 6 of 6 streams of one model | Fixed, 911a8623 |
| Low | A non-streamed answer that had attached was not repeated after its scheduler's loss. | One 503, at no charge | Fixed, 2b8e98b5 |
| Low | A front end that returns from a partition starts a new request that its client has abandoned, and charges for it. | 48 credit, once | Changed in d6672bb7; the rest is [open](bugs/abandoned-request-is-charged.md) |
| Low | In a site that is cut off from the others, a front end moves its client away from a continuation that only that site can reach. | 2 streams failed, with exact credit | Open at c360f5cf |
| Low | A held stream without a client is lost, and does not pause, if the leases end in that moment. | 1 stream failed, with exact credit | [Open](bugs/lease-expiry-ends-hold.md) at ab119a24 |

Eight kinds of streamed answers, among them tools on three routes, had the content and the cost of uninterrupted ones across five faults. When a site was killed or cut off, none of 222 resuming and proxied requests failed, in two runs.

| Scenario | Last commit | Seed | Checks passed |
|---|---|---|---|
| `sites` | c360f5cf | 6001 | 41 of 42 |
| `compound-faults` | ab119a24 | 6002 | 56 of 57; all 57 at 625f8a67 with seed 6000 |
| `continuations` | 098d02a7 | 6000 | 25 of 25 |
| `lost-gateway` | efecf044 | 6000 | 17 of 17 |
| `spare-replicas` | 21afeadc | 6000 | 17 of 17 |
| `takeovers` | 625f8a67 | 6000 | 41 of 41 |
| `signed-leases` | 1c3704c7 | 6000 | 28 of 28 |

The new scenarios were not run against deliberately broken builds. Three of them failed on real defects.

**Errors in the new checks.** The first run of `sites` shared its cores with other scenarios, so its streams crossed several faults and timed out. That overlap found `two-front-ends-close`, so a few long streams keep it.
`signed-leases` first dropped packets, but a node asks for a signed lease only without a connection, so it now resets them. Pausing replicas for 2 s at a time starts no spare, because they then report no backlog; they now run for 3 ms in 100.

### The last round's edits

| Edit | Verdict |
|---|---|
| An excused first token excuses the prompt | **Weaker.** The bound counted tokens, so a stream with no credit at all could hide up to 62 further unpaid tokens. It now counts positions. |
| `takeovers` with records every 25 s | **Weaker.** Each fault now also meets streams with an interim record, whose credit must not fall. |
| Seeds are polled every 2 s | **Weaker** by a second. It is 1 s again. |
| A disconnect within a woken gateway's backlog is bounded only by `max_tokens` | Weaker, and right: those tokens were written, and the case lasts 1 s. |
| 421 is no refusal; a store outage ends when the store answers | Corrections. |
| `lost-gateway`, screen fees and exhausted accounts | Stricter. |

`compound-faults` had also excused a resuming client's failure after any two outages. One of them must now be of its scheduler.

## Resumptions of small models

No scenario had many resumptions, because most prompts had under 64 tokens. A model that wrote none of the product added `resumptions`, with and without cheaters. It has two gateways, 20 honest members of one `tiny` model,
prompts of 300 to 1,500 tokens, and 60 faults of members. Its six runs had 2,623 resumed attempts: 1,002 resumed a resumed attempt, and 566 had a cheater in their route. Every answer without a skipping member was right,
every position was paid once, and no honest member was convicted or lost credit. In one run the answers with a skipping member were compared too. Nine were wrong, five of them from a stale cache, and all nine were tainted.

| Severity | Finding | Measured | State |
|---|---|---|---|
| High | An earlier front end's delay had expired during the first of two losses of a scheduler, so [its close won](bugs/two-front-ends-close.md). | 104 positions of one stream unpaid | Fixed, 6965b7e7 |
| Medium | A non-streamed request's work counted as waiting. After 10 s it got 503 if its scheduler lost a block's last holder, and no other scheduler was tried. | 26 of 338 requests failed, 25 of them after 10 s | Fixed, 0505acc9 |
| Medium | A stream that lost a block's last holder between its status and its first token was not continued. | 4 of 428 failed, at no charge | Fixed, 8b5dec6a |
| Low | A non-streamed request is repeated only within 10 s of its first failure, so it does not survive a second one. | 9 requests, at no charge | A limit of `dispatch.py` |
| Low | A new request got 503 while one scheduler lacked a holder and the other seemed complete. | 3 requests, on overloaded cores | The cause is not known. An empty retry budget or unresponsive members would explain it. |

Up to four co-ops shared 6 cores with other programs, so the machine's load was between 15 and 180. The runs of `faults` and `takeovers` therefore say little about availability.

| Scenario | Commit | Seed | Checks passed | Failures |
|---|---|---|---|---|
| `compound-faults` | 43a90083 | 7100 | 55 of 57 | The unpaid close. The checker's resuming client also did not retry two non-streamed requests that lost their front end after its 25 s. |
| `compound-faults` | 7bd460a6 | 7200 | 55 of 57 | A non-streamed request lost two schedulers. An exhausted account's continuation ended with `length` after 48 tokens, as documented; the checker allows that only after 512. |
| `sites` | 43a90083 | 7100 | 40 of 42 | Both are of too little load: one fault's streams got 429, and the cheater ran only 241 jobs. |
| `faults` | 0505acc9 | 7100 | 33 of 34 | 190 requests got 429, all from the minute in which three more co-ops started on its cores. |
| `takeovers` | 0505acc9 | 7100 | 37 of 41 | 96 of 162 long streams got 429, which fails three checks. One takeover took 11.0 s instead of 10. |
| `resumptions` | 43a90083, 0505acc9, 7bd460a6 | 7101, 7102, 7200 | 18 of 19 each | The 503s and the streams above. |
| `resumptions-with-cheaters` | 43a90083 | 7101 | 19 of 20 | 18 requests got those 503s. |
| `resumptions-with-cheaters` | 0505acc9, 948628cb | 7102, 7300 | 20 of 20 each | |

`benchmarks/cheaters.py` ran ten co-ops at 43a90083 for at most 100 s each. Eight had 400 more prompt tokens and 8 more output tokens: `force-failover`, `withhold-evidence`, `collude`, `stall`, and in both modes `break-link` and `abort=0.2`.
`collude-persist` and `withhold-receipt` had `short` requests. None of 43,306 requests failed, and no invariant broke. 48 cheaters were convicted, the last after 1,089 jobs. The other 23 had run at most 263 from their first skip, which decides nothing.

**Changed checks.** `takeovers` gave a stopping gateway 45 s to exit, but the gateway must finish streams that took longer on those cores, and a first run ended there. The 45 s now start when those streams have ended.
`resumptions` first allowed no failure, but its faults can leave both schedulers without a holder. It now excuses a 503 if both lacked one during the request. It was not run against a deliberately broken build.

## Tightened checks, and CI

A review found checkers that had been relaxed or left stale. `interface` had expected 400 for a generous `max_tokens` since reservations came in steps, and nothing ran it. `make test` now runs
`interface`, `malformed-http` and `slow-clients`, in about 2 minutes of one worker. The other scenarios depend on chance or on idle cores. So do the two bursts of `interface`, which are now `bursts`: on a busy machine, one request got 429.

| Check | Was | Is |
|---|---|---|
| `"jobs": null` | Passed for any client that reconnected | Also needs an outage of the request's scheduler, or of the store |
| A disconnect in a woken gateway's backlog | Bounded by `max_tokens` | Bounded by the tokens in the client's buffers, and the usual 64 |
| A 503 in `resumptions` | Excused by gaps at any time of the request | It must name a missing holder, and both gaps must be in its last 10 s. That found [a bug](bugs/stale-refusal-fails-long-request.md). |
| The requester's spending in `cheater_trial` | Any amount up to a convicted member's settled credit | Exactly that of its settled jobs in answers. With `sleeper=1,3200`, 27,686 credit had settled, and the difference was 0. |
| The resuming client | Gave up after 25 s | Follows docs/api.md: 150 s while it is refused. A non-streamed request's 25 s start at its first failure. |
| An exhausted account's `length` | Only after 512 tokens | **Weaker:** also earlier, if it lost its scheduler, as docs/protocol.md says |
| A stopping gateway's exit in `takeovers` | 45 s after its streams end | Unchanged. A gateway drains by design, and those streams must complete. |

`compound-faults` with seed 1 passed 54 of 57 checks at d641355d. It found [a bug](bugs/hold-ages-in-store-stall.md) and the stale rows on the client and on `length`, and only 4 closes were drawn. At b3484711 it passed all 57.

A second model read those changes, and tightened two. An early `length` now needs an outage during the stream's last attempt, of that attempt's scheduler or of the store. And the client's 150 s had
excused refusals without any outage, so `compound-faults` now checks that a stream resumes within 25 s, apart from the store's outages.
