# Failover that recomputes one block

A failover made every block recompute every position. Retained prefixes let healthy members keep their caches. The difficulty is the
replacement's output: it differs by drift from the rows that the next member has already used.

| Option | Verdict |
|---|---|
| One committed segment per producer, as first designed | The edge gets two versions with one holder each. Tags, receipts, evidence fetches and the check policy all change. |
| The replacement adopts the old rows if they are close to its own | No format changes. But the score has a rounding allowance and is no metric, so colluders could place rows that pass the replacement's test and fail the judge's. |
| The replacement inherits the old rows, and its receipt exempts them | Chosen. The failed ticket's receipts already cover those rows, and were paid for them. |

The first version had a hole, found in review: nothing tied a resumed job's prefix to the failed ticket. Two adjacent members could force
a failover and commit to a forged prefix of their edge; the producer's rows were exempt, and the consumer's were right for its input.
The receipt now carries the failed job's input digest. Binding inputs is enough, because every output is some member's input.

A neighbour often reports a broken link before the gateway sees the member go, so the first retry can reach the dead member. Two retries
may therefore resume.

A resumed job's prefix is not announced, because a later turn's receipt would make the replacement answer for inherited rows. The next
turn of that conversation recomputes. The rebuild is unpaid, as a failover's prefill was before. Its two edges pass through the gateway,
128 rows at a time.

## Spans

A span check of a resumed job also scored the inherited rows, so a replaced cheater's rows suspended honest members. It could not dilute
a cheater's score, because each row is judged alone. It now scores only the new rows.

A wrong inherited edge inside the span still changes those rows through the next member's cache. Excusing that would let two
colluders hide behind a forced failover. Honest members are then suspended until either end supplies the edge, and lose no credit.

## Results

`benchmarks/failover.py`: SmolLM2-135M, 6,000 tokens, eight 1-core members on 4 cores, loopback. The first run was at e5e81f0 on a
busier host, the others at c3775e1. Every answer was the same.

| Seconds | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Killed, every block recomputes | 7.80 | 6.95 | 7.97 |
| Killed, resumed | 6.64 | 5.07 | 5.24 |
| That block's prefill alone | 5.26 | 4.85 | 4.86 |
| Leaves gracefully | 0.42 | 0.42 | 0.38 |

The recomputation is pipelined, so resuming saves less time than work: three of four members do nothing.

## The last layer's outputs

Three later runs, with generated weights on a VM, exceeded the block's prefill by 1.2 to 1.7 s, against a target of 1. A trace showed the rebuild starting 20 ms
after the last step. But it runs in slices of about 64 rows with a fetch for each step, and the benchmark's reference in passes of 256.

The replacement inherits its outputs, so its last layer now computes only keys and values, unless the model has experts. In nine alternating pairs on three VMs at `b275a8b`,
the median excess fell from 0.97 s (0.66 to 1.97) to 0.46 s (-1.45 to 1.38), and the median gap from 6.0 to 5.9 s. Two of the nine still exceeded 1 s;
the reference itself varied from 4.5 to 6.8 s. Every answer was the same. A graceful leave took 0.27 and 0.34 s.

## Small models

Only models above `min_prefix_multiplication_count` resumed, because only their members kept caches. So the loss of a tenth of the members made 48,000 `tiny` streams compute
every block again, which [alone exceeded the 1% that may miss](faults-at-scale.md#why-the-last-were-last). The objection to resuming them was the 0.7 MB per stream that would pass through a gateway.

`benchmarks/mass_failover.py` has one gateway, one replica and two `tiny` chains of six blocks on five cores, with writes delayed by 20 ms. It kills a holder under 150 streams of about 1,300 positions.
Other programs kept the machine's load near 40, which inflates every time. The runs alternated. In two of them only 132 and 103 streams were on that chain.

| Per failover | Recomputed, `de4456cf` | Resumed through the gateway, `de4456cf --retain` | Resumed from the neighbours, `2576cc37` |
|---|---|---|---|
| Members' CPU ms | 92, 91, 89 | 20, 24, 24 | **25, 25, 29** |
| Gateway's CPU ms | 3.8, 3.1, 2.3 | 9.0, 10.5, 9.6 | **4.3, 4.6, 6.6** |
| Replica's CPU ms, for the ended jobs' checks | 9.4, 8.6, 7.4 | 7.8, 10.7, 9.1 | 8.7, 8.1, 9.4 |
| The stream's gap, median s | 6.4, 6.6, 5.9 | 3.2, 3.5, 4.4 | 3.3, 3.2, 4.4 |
| The longest | 11.1, 11.6, 10.5 | 3.3, 3.5, 4.4 | 6.4, 6.3, 10.8 |

All roles together take 40 ms instead of 102. The gateway still pays about 2 ms more than for a recomputation. The middle column started all streams at once. The others [pace them](../docs/scheduling.md#failed-and-slow-members),
so their longest gaps are those of the streams that are furthest ahead. The later checks of the new jobs are not included.

| Option | Verdict |
|---|---|
| Keep every `tiny` job's cache for 120 s, as for later turns | Rejected. Ended jobs would hold over twice the memory of the running ones. Only a failed job's cache is kept, for 45 s. |
| Two large calls through the gateway, instead of 22 | My first guess, and wrong: one run each took 8.9 and 9.2 ms of the gateway. The bytes cost the time, and not the calls. |
| The neighbour supplies a direct edge, on the authority of the new ticket | Chosen. It needs no message from the scheduler, and halves the gateway's time. |
| The replacement does without the old output edge | Not built. The edge's digest would cover other bytes at its two ends, which changes receipts, evidence and spans. It would save at most 3 ms of the members. |
| Survivors refer to their old extents instead of copying them | Not built. It changes the spool's format, and a profile gave the writes about 2 ms. |
| A cheaper ticket, record and close | Not built. Under a profiler, all three took 2 ms per failover. For 48,000 streams that is 0.6 s of the gateways' 168 cores. |
| A stream waits up to 5 s for a new holder | Built and removed. Standbys cover most streams at once, and a download takes longer than that for the rest. |
| All members get the ticket at once, and the next member's link inherits a window | Chosen. With 100 streams started together, the median gap fell from 1.8, 1.5 and 1.7 s to 1.4, 1.3 and 1.4. The gateway took 2 ms more or worse, so only urgent streams get it. |

The last option first stalled every stream for 25 s. A step that arrived during a rebuild joined the rebuild's own queue, which had been impossible while the ticket came with that step.

Resuming also had a cost that one chain cannot show. A stream kept its healthy members, so a member that failed on several routes led to as many new ones, each with its own frames. A quarter of the co-op
tripled its routes, partly for that reason. A stream now joins the route of new jobs if most members are the same. That change was not measured by itself.

### Who is at fault

- **The lost member cheated.** Its ended job is drawn like any other, and its neighbours hold both edges. Its conviction ends the attempts that inherited its rows, and taints the request.
- **A neighbour supplies wrong rows, or none.** The replacement used to verify only its input. A wrong output edge then made its commitment invalid, and the gateway relayed the edges of the whole chain. It now verifies both.
  A refusal or a stall before a resumed job's first token counts against nobody, and the second one leads to a recomputation, which shows the cause.
- **A suspect is in the new route.** A resumed ticket's digests cover rows that the gateway never relayed, so they cannot show which end of an edge lies. A small model then recomputes.
- **Drift.** The replacement builds its cache from the committed input, and is judged on its new rows against a replay of that input, like any job. The int16 cache is never transferred.

`benchmarks/cheaters.py` ran with 300 more prompt tokens and 8 more output tokens, because `short` requests recompute. With six cheaters each, for at most 100 s, `break-link`, `restart`, `force-failover` and `stall` broke no invariant
in 34,073 requests, and no honest member was convicted. One of the two gateways resumed 171 of 276 failovers. Twelve cheaters were convicted; the time ended before the others had run 2,000 jobs.

Runs of 400 s then convicted 7 of 12 under `stall` and `restart`, again without a violation, and none of the others passed 503 jobs. Over both runs, `stall` had 5 convictions in 176 skips, where 8% would give 14.
So I logged every skip, draw and verdict, with 20 members that stall on 30% of their jobs. Of 241 skipped jobs, 23 were drawn: 21 ended in a conviction, and two were excused. All 20 members were convicted.
Of 304 resumed jobs, 33 were drawn, and all passed. That run shows no lost check, so the low count was probably chance.

### Left

- A member that stalls only resumed jobs, and answers pings, delays each such stream by two stall timeouts, and is not avoided for it.
- The replacement takes about a third of the members' time, for all streams of its chain. On a busy machine, 30 young streams needed over 2 s, and were late.
- A resumed job has no screener, so in screen mode the replicas judge the resumed jobs that are drawn for a screen.
