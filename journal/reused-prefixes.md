# Reused prefixes

At 1cf7ee6 every turn of a chat recomputed and paid for its whole history: 25 to 46 s per turn on SmolLM2-1.7B, and 8.8
times the price of the distinct tokens.

| Choice | Rejected | Reason |
|---|---|---|
| A job that extends a prefix hashes the prefix's edges again, under its own ticket, and copies them into its own evidence | A receipt that names the commitment it extends | The auditor, the ledger, the judge and the evidence format need no change. The same members commit to the whole prefix again, so a draw judges all of it, and taint reaches later turns without a rule. Hashing and copying cost milliseconds where the prefill costs seconds. |
| Gateways of a cell announce retained prefixes to one another | Asking the holders of block 0; hashing the conversation to a chain | A question costs a round trip, shows hashes of prompts to strangers, and lets a member attract jobs by lying. A hash sends all conversations with one system prompt to one chain, and loses those that overflow. |
| An entry is indexed at powers of two, and at the ends of its prompt and output | Every 16 tokens | About 10 dictionary entries per job instead of 85. A match is then extended by comparing hashes. |
| KV pages are shared by reference; only the last partial page is copied | Copying the cache; moving it | A copy is 300 MB per turn for 3,000 positions of a 1.7B block. A move serves only one of several requests with the same system prompt. |
| A member that has evicted the prefix fails the attempt, and the gateway retries | Telling gateways of each eviction | A miss costs one round trip before a prefill of seconds. |
| Nothing is retained below 10^10 multiplications | Retaining always | The stand-ins' prompts are fresh, and would pay for hashes, announcements and memory. |

The gateway has not seen a prefix's inner edges, so it cannot check a relayed edge's digest in such a job. The tags still show
that both ends agree. Members whose edges it must witness, or that it suspects, therefore get no reused prefix.

Three alternating runs of `benchmarks/conversation.py` on SmolLM2-1.7B (17e689b, 12 shared cores) gave median first tokens of
0.44, 0.30 and 0.21 s with reuse, and 7.37, 5.71 and 6.06 s without: 17 to 29 times sooner. The slowest reused turn took 1.01 s.

## Limits

Gateways of other cells do not learn of a prefix. A requester keeps its route by reusing a prefix, which helps a coalition to
send requests to its own members; see [self-dealing](self-dealing.md).

## One replay per conversation

A check covers the whole prefix, at the same rate of 8% as any job. For a system prompt of 1,500 tokens and 30 turns of 100,
that is 0.08 x 91,500 / 4,500 = 1.6 replays of the distinct tokens.

| Option | Verdict |
|---|---|
| A lower rate for later turns | It weakens P4, because any turn may be the last. |
| A drawn job waits for a later turn's check | No check may be older than 30 s. |
| The replica keeps the KV cache of every large job | Single requests would evict the conversations. |
| It keeps those of passed jobs that reused a prefix | Chosen. The gateway says which those are. |

An entry is found by a running hash of input and output rows, so a member that changes a passed row is replayed from there. The
adaptive judge never uses the cache, so a wrong entry could not convict. The cache takes memory that the blocks leave, up to a quarter of the replica's.

`python -m benchmarks.conversation_checks` at ae31dac and 6e3f533. Without the cache, every judged position is replayed.

| Per distinct position | Run 1 | Run 2 | Run 3 | `--replica-mib 256` |
|---|---|---|---|---|
| Judged | 1.61 | 1.63 | 1.60 | 1.64 |
| Replayed | 0.82 | 0.84 | 0.84 | 1.21 |

Another run ended at a 429 on busy cores; the benchmark now retries. The target needs a cache for most open conversations: about 430 MiB for
each block of one on SmolLM2-1.7B. A check still transfers and scores all rows. In screen mode a random screener has no cache, which gives 2.0 by calculation.
