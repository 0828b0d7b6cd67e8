# Making 750 members share 32 cores

`frames.md` supersedes this entry's message format and size thresholds.
Its rules of admission, pacing and routing are superseded by [the cost model](cost-model.md) and [chains](lasting-chains.md).

All figures: 32 vCPUs, etcd, 40 `tiny` models, 750 members, 8 cheaters, `short`, 8 gateways unless stated.

## The problem

The baseline spent 17 to 21 CPU ms per request in members, where the bare data path with 120 processes takes 6.9. A
request is 24 steps, so a step cost over 700 µs; with warm caches it costs 70. Profiles were flat. The cost was the
wake-up: each process finds the interpreter, NumPy and 0.8 MB of weights evicted from every cache. Least-loaded routing
made it as bad as possible, because it gave each step to the member that had been idle longest.

A batch of 8 steps costs about 1.5 cold single steps. So the lever was the number of wake-ups, not the code in them.

## What was tried

One 12 s run each at 2,000 requests/s offered, except where noted. The host's other tenants moved results by 20% and
more between identical runs, so differences under that are not evidence.

| Change | Member CPU ms | On time/s | Kept |
|---|---|---|---|
| Baseline (with the machine's default AVX2 kernels) | 17.1 | 745 | |
| Faster kernels, forked members, ring routes at a random fraction | 13.7 | 853 | the first two |
| + all gateways use the same fraction (turns of 0.5 s, 64 jobs) | 12.4 | 1,152 | yes |
| + `SCHED_BATCH`, alone | 11.6 | 1,621 | yes |
| + first member waits 20 ms on a timer, alone | 10.3 | 1,606 | no |
| + huge pages for the heap, alone | 12.3 | 945 | no; it doubled memory |
| Blocking wait of 32 ms, batched releases, fewer pings, AVX-512 kernels | 8.5 | 1,944 | yes |
| + turns of 2 s and 192 jobs per holder | 7.8 | 1,997 | yes |
| + wait of 64 ms | 7.0 | 1,995 | 60 ms |
| + aligned checks, one read per registry poll, 12 gateways | 6.4 | 2,000 | yes |
| + wait of 100 ms, turns of 4 s | 6.7 | 1,948 | no |

Several rows bundle changes. The next section separates them.

## Each change by itself

Commit 6d087d7 with one setting reverted at a time, in three alternating rounds. Scaled down to 8 cores of a busy VM:
10 models, 188 members, 4 gateways, `short:480:12`.

| Reverted | Member CPU ms | First token p99, ms |
|---|---|---|
| Nothing | 7.7, 8.1, 7.6 | 245, 210, 159 |
| Every request picks a random fraction of the rings | 10.5, 10.5, 10.5 | 785, 655, 349 |
| First members do not wait | 10.5, 10.4, 10.5 | 420, 485, 261 |
| Turns of 2 s instead of 60 s | 7.8, 8.2, 7.5 | 213, 462, 139 |
| Each job is released by itself | 8.1, 8.0, 7.4 | 452, 242, 98 |
| No `SCHED_BATCH` | 7.9, 7.8, 8.2 | 410, 197, 210 |
| Pings after a fixed 0.15 s | 7.1, 7.6, 7.3 | 163, 301, 127 |
| An interpreter built without PGO or LTO, instead of Debian's | 7.9, 7.2, 7.7 | 371, 155, 158 |

Only packing and waiting are outside the noise on `short`, and each needs the other. Without either, the members use all
the CPU that is left, which is why both rows say 10.5. The gains of kernels, checks and commits are in
journal/model-kernels.md, the audit entries and the ledger entries.

On 32 cores at 2,000/s, with the same three traces for each setting, nothing else moved the first token's p99 beyond the noise:
142 to 218 ms as built, 123 to 315 with 96 jobs per holder, 128 to 141 with a wait of 40 ms, and 140 to 157 with members at
niceness 5.

## The cost of a wake-up

A regression over about 15,000 `short` batches of one run, with the thread's CPU clock, for a middle block:

| Part | Per batch, µs | Per step, µs | Per further prompt token, µs |
|---|---|---|---|
| Wake-up, TLS, decoding, checks | 504 | 18 | 3 |
| Arithmetic | 258 | 35 | 11 |
| Signing, encoding, TLS, sending | 175 | 31 | 1 |

So a wake-up costs as much as 11 steps. On `medium`, a model had 54 batches/s where the wait allows 17: its requests last
5 s, so turns of 2 s kept all three of its chains awake. Turns of 20 s took members from 109 to 75 ms per `medium` request
and from 7.1 to 6.4 per `short` one, in two co-ops that ran at once on the same cores. Two more such co-ops with 20 s gave
84 and 97, depending on where the turn ended; hence 60 s, at a different time for each model.

A core that has been idle is as cold as one that has run other processes. One stream through 6 `tiny` members on 6 idle
vCPUs takes 3.7 to 5.0 ms per token, and 2.1 to 3.1 with an idle-priority loop spinning on each. Members do not spin,
because their cores belong to volunteers.

## Wrong guesses

- **Packing alone would be enough.** It gave 10%. A model at rank 20 has 23 requests/s of 12 ms each, so its requests
  rarely overlap wherever they go. They have to be held back.
- **A timer is the way to wait.** The first member then still wakes for each arriving step. `time.sleep` leaves the steps
  in the sockets.
- **The wait should grow with the gateway's running requests.** On paper that holds 16 streams of one model to 56 ms per
  token, and they batch by themselves anyway. The wait follows the number of active models instead, which is what
  spreads load over cold processes.
- **Members should run at a lower priority.** Runs at niceness 10, 5 and 0 showed no gain. Removed.
- **The slow first tokens were all the co-op's.** One load generator process per 1,500 requests/s was itself saturated and
  sent requests up to 770 ms late. It is now one per 700.
- **Shorter Python on the member's path would show.** Removing a context manager, a deque and one event loop iteration per
  batch gave 6.31 against 6.43 ms, inside the noise. Not kept.
- **An optimized interpreter gives 10 to 15%.** It seemed to, on 32 cores: 9.9 to 11.6 ms against 12.9 and 13.6. The slow
  runs also had eight times the host contention. The table above shows no difference, as fits a cost made of cache misses.
  The benchmark now prints the stolen CPU time.
- **Bigger batches are always better.** For large blocks one batch travels down the chain and idles all other members; see
  journal/peer-comparison.md.

## Admission control

The first version started at a limit of 4,096 and looked only at step latency, against a base taken from its own first
samples. Under sudden overload the base was already inflated and the delay was in the gateway's event loop, where no step
measures it: on 6 cores the limit rose to 3,500 and 91% of completed requests were late. It now starts at 192, follows the running
count, and counts event loop delay as congestion. At 3x overload, on-time throughput went from about 150/s to about 2,050/s.

A refusal cost a gateway about 0.33 ms, and a 3x overload has two per served request. It now comes before the prompt is
encoded; that gain was not measured by itself. A 30 s overload then kept only 76 to 86% of the peak, or 86 to 93% with the
load generator on its own cores. The guess was that more queueing would give larger batches; journal/overload.md continues.

The limit never fell on `full`, because members run decode steps first: most steps stayed fast while prompts queued.
`full:30:30` on the 8 cores above, which hold about 12/s, one run each:

| Rule | On time/s | First token p99, s |
|---|---|---|
| Step latency only | 4 | 26 |
| The same, with a minimum limit of 4 instead of 48 | 2 | 45 |
| Queueing prompts lower the gateway's limit | 8 | 5.0 |
| Queueing prompts refuse the long prompts of their account and model | 11 | 4.0 |

The third rule also let three late prompts of one key throttle every model, which a review found. The last is in use.
About half of what it admits is still late.

## Two designs that were measured and not adopted

Both are in experiments/chain/. Three co-ops ran at once on 8 cores, each with 5 models, 94 members and 2 gateways, three times.

| Design | Gateway CPU ms, `short` | Member CPU ms, `short` | One `small` stream, ms per token |
|---|---|---|---|
| As built | 3.8, 3.8, 3.6 | 8.1, 7.5, 7.5 | 9.1, 9.9, 8.9 |
| The last member sends the token to the first | 3.6, 3.7, 3.6 | 7.2, 7.0, 7.2 | 8.2, 7.0, 7.5 |
| Signatures are verified only when drawn | 3.3, 3.3, 3.2 | 7.7, 7.0, 8.2 | |

Neither gain was visible on `medium`.

- **The direct loop** saves a fifth of one stream's time and about 5% of the CPU; twice llama.cpp's rate would need 45%. Its
  price is that the gateway no longer gates each step. A chain runs on after a cancellation or a failover, and the last
  member can send the first a different token than the gateway sees, so the custody mark would have to cover the token.
  It can also hold tokens back to shrink the latency that admission control takes as its base. It is the first thing to
  build for wide-area chains, where it saves one hop in seven.
- **Unverified signatures** save 0.5 ms, but 92% of the ledger's receipts would prove nothing to a third party.
- One signature over many receipts gains nothing here: a batch ends about two jobs, for different gateways.
- Verifying takes 73 µs in libsodium, 92 in OpenSSL and 51 in ed25519-zebra. The last would save 0.2 ms, for a second
  implementation that accepts a different set of signatures.

## A batch of long streams

A holder took 128 jobs, whatever their length. With chat lengths, that is about 17 ms per member and pass, so a popular model's chain of
8 blocks neared the token interval while a fifth of the cores were idle. It also filled the 256 MiB that a member of `up` has for jobs. A holder
now also stops at 80,000 prompt tokens, which does not affect `short`.

`full:46:600` on 750 members and 28 vCPUs, one run each. The second also had the routing changes of `d4b66aa`, so the gain is not isolated.

| | `b5f76e7`, stopped after 5 minutes | `db56c38`, 10 minutes |
|---|---|---|
| Refusals | 269 | 93 |
| Jobs that a full member refused | 159 | 0 |
