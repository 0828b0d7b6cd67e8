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
