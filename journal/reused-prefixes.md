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
send requests to its own members; see [the review](protocol-2-review.md).

## Not met: one replay per conversation

A check replays the whole prefix, at the same rate of 8% as any job. For a system prompt of 1,500 tokens and 30 turns of 100,
that is 0.08 x 91,500 / 4,500 = 1.6 replays of the distinct tokens (calculated, not measured), against 20 without sampling.
A lower rate for later turns would weaken P4, because any turn may be the last. A KV cache at the replica would reach 1.0, but
a conversation's checks are 12 turns apart, and a replica judges every conversation of dozens of blocks; it was not built.
