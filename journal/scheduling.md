# Scheduling, admission and the cost of a chat request

Its rules of admission, pacing and routing are superseded by [the cost model](cost-model.md) and [chains](lasting-chains.md).

## Problem

Members ran prompts in turn and in whole steps, so 120 long prompts all finished late, and a stream waited seconds behind one
step. Admission counted requests, not work. Step timeouts assumed 5e8 multiplications/s, which is hours for a large block.

## Design

| Choice | Rejected | Reason |
|---|---|---|
| Decode steps first, then prompts by deadline | One deadline order for both | A stream is far ahead of its deadline, so it would stall until it was nearly late. |
| The member slices a prompt's step | Smaller steps on the wire; a second, low-priority thread | The size depends on the member's speed and streams. A thread would exceed `max_cores`. |
| A missed timeout doubles | Plain earliest deadline first | One late long prompt would run first, and make all others late. |
| A paced first member stops reading its gateways' sockets until a timer | `time.sleep` | The steps still do not wake it, and its event loop runs. |
| A prediction is reserved cost at measured speed, plus measured delay | One measured rate | Short prompts are all latency, and would show a speed 100 times too low. |
| A gateway's streams are limited to its token rate times the interval | Only limits per model | 40 models and 12 gateways share cores, and each pair saw too few streams to refuse any. |

## Wrong guesses

- Ignoring fast speed samples as noise kept only the slow ones. One delayed prompt then set the speed. Samples now count by duration.
- Draining all reserved prompts at the estimated speed showed an empty queue while 38 waited. Only the first is drained.
- Short prompts starved admitted long ones until those blocked everything. They may now use only the long ones' spare time.
- Running a turn early for streams that missed one helps at 120 ms. At 60 ms nearly every turn has such streams, and `short` had 3.4
  turns per request.
- One slow member made its model's delay look like a queue. A prompt that later ones overtake no longer counts.
- A batch interval of 70 ms instead of 120 gave the same 53 `full` requests/s at 75 offered, with 671 CPU ms each instead of 642,
  and 29 late requests instead of 3. One run each, at `476e514`.

## Long prompts, one run each on 8 busy cores

| Load | Before | After the first version |
|---|---|---|
| 120 prompts of 4,000 tokens at once, `small` | All admitted; median first token 64 s | 2 admitted, in under 1 s; 118 refused |
| Streams beside three 8,000-token SmolLM2 prompts: p99 gap | 4 s; 0.1 s alone | 0.152 s; 0.041 s alone. The median went from 0.023 to 0.040 s. |
| Another account's 300-token prompts meanwhile | 59 of 63 refused | 5 of 57 refused |
| 120 streams at the KV limit | All failed | 17 completed, 103 refused |

That version's p99 gap grew 3.7 times, against a target of 2.

## Slices that overlap along the chain

A token waited for a slice at every member, so the waits added up. At position 8,000, a slice of any size reads about 100 MB of KV
cache, so smaller slices cannot help. The gateway's measured time per token also included those waits, and lengthened later slices.

A member now starts its slice right after a decode pass, ends it 1.5 times the stream's idle time per token later, and waits for
the next step. The slices of all members overlap. That time cannot rise while the member has prompts. Paced chains are unchanged.

`python -m benchmarks.mixed_lengths -- --model HuggingFaceTB/SmolLM2-135M-Instruct --members 4 --set max_cores=1`, with three
streams, in alternating runs. Other programs shared the 4 cores, which raised the gaps alone and so lowered the later ratios.

| | `6e3f533` | `cd77ab9` |
|---|---|---|
| p99 gap alone, ms | 23, 32, 47 | 32, 31, 41 |
| p99 gap beside long prompts, ms | 82, 78, 71 | 48, 58, 53 |
| Ratio | 3.5, 2.5, 1.5 | 1.5, 1.9, 1.3 |
| Last long prompt's first token, s | 105, 105, 111 | 87, 95, 108 |
| Short requests refused | 513 of 833, 517 of 821, 0 of 376 | 501 of 814, 687 of 1,002, 135 of 571 |

Three clients retry after 50 ms, so those refusals amount to at most 12 s of a run. Their likely cause, not confirmed, is that a long
prompt within 2 s of its deadline precedes every new one, even if it cannot finish in time. One run of the old build with two holders
per block refused no short request. A comparison on idle cores timed out without a result.

The simulation of `tests/member/test_batcher_chain.py`, with one prompt of 8,000 tokens, gave these ratios and prompt durations:

| Streams | 1 | 3 | 8 | 16 |
|---|---|---|---|---|
| Before | 2.8, 16 s | 2.0, 16 s | 1.7, 27 s | 2.0, 31 s |
| One overdue stream ends the wait for all | 1.8, 12 s | 1.4, 12 s | 1.7, 20 s | 2.3, 38 s |
| Overdue streams are ignored (chosen) | | 1.5, 12 s | 1.6, 24 s | 1.2, 51 s |

So beside many streams, a long prompt is now slower.

## Why the other account was refused

The guess above was wrong. A run that logged each refusal, with random weights in SmolLM2's shapes on an 8-core VM, refused 1,296 of 1,545 attempts:

| Refusals | Cause | Change |
|---|---|---|
| 97 | Time was reserved for late long prompts as soon as one short prompt waited. | That applies only once the short prompts would occupy every block. |
| 740 | A refusal held every account to an equal number of requests, the refused one too. | The refused account is exempt. |
| 459 | The only holder's audit window was full, presumably while a one-core replica checked 8,000 tokens. | None: the window bounds what a cheater gains. |

A prompt's rank also stays above a quarter of its timeout, so a long one never blocks short ones near its deadline.

With `--set drafting=off`, three runs at `ec63f41` refused 111 of 290, 10 of 197 and 85 of 275 attempts. Of those, 101, 0 and 77 were retries
during under 2 s of a full window; earlier runs had up to 1,068. The others followed the refusal of the third long prompt, which held the first account to its share for 2.4 s.
With two cores per replica, by a local patch to `fa9e7ec`, no window filled in five runs, and 1 to 6% of the attempts were refused.

The p99 gap beside long prompts was 48 to 49 ms in those three runs, and 51 to 54 ms alone. Before `e0fa37b`, which runs a burst's short prompts whole, it was 43 to 64 ms
against 27 to 30, or up to 2.2 times. So the ratio holds partly because the gap alone grew. Expecting an overdue token twice as long gave 45, 47 and 45 ms against
49, 51 and 39 in alternation, and made the long prompts 9% slower, so it was reverted.

## Where the CPU goes

Thread CPU clocks around each part of a member, in ms per `full` request, with float32 edges: 10 models, 188 members and 3
gateways on 8 busy cores, at 18 requests/s. The window had more arrivals than completions, so all rows are up to 30% high.

| Part | Calls | ms |
|---|---|---|
| Decode kernels | 50 | 147 |
| Prefill kernels, with their page faults | 58 | 53 |
| Python around the kernels | 108 | 25 |
| Digests, tags and the spool, whose writes take 9 | 108 | 43 |
| Receiving and checking; 39 calls are acknowledgements | 128 | 34 |
| Sending | 110 | 13 |
| The rest, with the instrumentation | | 38 |

Decode kernels read at the speed of a plain dot product on the same cores. The benchmark machine reads 21 GB/s on one vCPU, 114 on
16 and 118 on 32. At 1.63 GB of KV per request, its ceiling is 72 requests/s, so the target of 100 needs fewer bytes, not less
overhead. With all vCPUs busy, the same member work costs about 1.5 times as much.

## Overload

On 32 vCPUs, one run each, with capped outputs. The loads differ, so the rows do not isolate the changes.

| Commit | Gateway-wide rule added | Offered/s | Late share of admitted | First token p99, s |
|---|---|---|---|---|
| `476e514` | None | 250 | 26% | 10.5 |
| `8b768d1` | Streams by token rate | 450 | 32% | 10.0 |
| `7ead16b` | Long prompts by their rate | 30, 100, then 350 | 18% | 2.2 |

The cause of the remaining lateness was not isolated. The stream limit uses the mean token rate of all models, so a popular
model's streams may be slower than it allows for.

request-cost.md continues with the CPU cost. Not tried: placement by measured
speed. The pacing, the 300 s turn on one chain and the 128 jobs per holder were not measured separately.
