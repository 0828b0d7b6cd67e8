# Q4, a 17.5 GiB block, and real memory caps

Three co-ops ran at once at `16789e2`, on virtual machines with AMD EPYC processors and 2 ms round trips. Their hosts had other
tenants, which took up to 7% of a member's time. Weights were random, so answers were checked only by the audits.

## The 30 GiB model in Q4

Eight 8-core members and two replicas, without drafts. `publish --quantize q4 --blocks 8` took 136 s for 9.1 GiB. The driver was
`benchmarks/real_size/time_streams.py`. The baseline, 1.3 s and 6 tokens/s, is from other machines.

| Case | Runs, in order | Target |
|---|---|---|
| `1:24:24`, s per token | 0.235, 0.217, 0.198; later 0.291, 0.263, 0.258; after restarts 0.200 | 0.217 |
| `1:1155:4`, s to the first token | 9.0, 9.5, 7.9 | |
| `16:24:32`, tokens/s with prompts | 35, 32, 39 | 48 |
| The same, 16 divided by the median time per token | 59, 50, 61 | |
| `16:24:128`, tokens/s with prompts, in the later period | 32, 36 (3 refused), 39 | 48 |
| `16:24:96`, likewise | 34 (3 refused) | 48 |

Both targets are missed: the medians are 5.5 and 5.9 times the baseline. No request failed over.

**Roofline.** A token reads 9.06 GB. Eight threads of NumPy's `max` over 2 GiB read 58, 54, 46, 68, 43, 82, 72 and 57 GB/s on the
members, which with 9 ms of hops gives 0.165 s; the median run is 1.42 times that. The bfloat16 kernel prefetches and reads about
74 GB/s, which gives 0.13 s and a factor of 1.8. The Q4 kernel alone reads about 65 GB/s.

Sixteen streams leave the members 70 to 78% idle, since a member batches four of them and each batch needs a whole round.
At 0.165 s per round they could reach 97 tokens/s.

| Tried on all eight members, alternately | Result |
|---|---|
| Prefetching 1.5 or 16 KiB ahead instead of 4, or into L1 | Within the noise: all variants mostly took 4 to 7 ms for two layers |
| 16 tasks per thread instead of 4 | The same |
| Pinning each thread to a core | 16 to 38 ms per block after an idle period, against 15 to 45 |
| No thread limit | Up to 1.9 times slower on the four members whose limit fell most, and equal on the others |
| Reducing the threads only after four bad windows | Up to 1.5 times slower |

**The wrong guess was that the thread limit overreacted**, because members often ran 3 threads of 8. Their virtual cores really were
preempted. It did recover too slowly; see [shared-machine-batches.md](shared-machine-batches.md).

Beside four busy loops, a block's pass at niceness 10 took 22 to 48 ms, against 18 to 31 alone and 23 to 102 without the limit. Beside
eight it took 450 to 560 ms, and 650 to 730 without the limit. A tenth of every core, which that niceness grants, would allow 200.

## A block of a 140 GiB model

The model had the layers of Llama 70B, but only 14 of them, and 32,000 tokens. The publisher's partition was overridden to give blocks of
1, 11, 1 and 1 layers. All machines had 8 cores and 32 GiB. Members used `--memory 28GiB --disk 20GiB`, and four replicas their defaults.

A token took 0.38 to 0.39 s, and the first of 1,155 and 8,000 took 20 and 152 s. All 14 checks passed, the oldest after 257 s.

| Peak MiB | File | Loaded | After requests | 1.15 x file + 300 |
|---|---|---|---|---|
| Member, Q4 inner block | 1,034 | 1,242 | 1,666, with about 330 of KV pages | 1,489 |
| Member, Q4 first block | 1,700 | 1,931 | 2,318, with about 340 | 2,255 |
| Member, 11 layers | 17,953 | 18,180 | 18,859, during the 8,000 tokens | 20,946 |
| Its replica | 17,953 | 18,200 | 19,918 | |

The gateway peaked at 1,668 MiB with the evidence of the 8,000 tokens.

**Loading used one core.** Reading, hashing, page faults and the transposition now use up to eight. From a killed member's restart to
the loaded block, alternately: 23, 17 and 31 s, against 72 and 75 s; the third old run did not finish before the machines were released.
Q4 blocks on eight machines took 2.7 to 7.1 s against 3.3 to 8.5 s, without each machine's first pair, whose new run also compiled bytecode.
The peak rose by at most 17 MiB.

**Not fixed:** a replica's default pool, 17.8 GiB, holds this block or its two small ones, so it reloaded the large one between checks,
and some waited 79 to 99 s. The block's other holder got no check. A gateway would have to know which holder has a block loaded.

## Machines of 4 GiB

Each of eight members, two replicas and the gateway had one core and 4 GiB; the coordinator shared such a machine with the three store
nodes. The models came from `generate_model.py --kv-heads 2 --layers 24 --vocabulary 32000` and `--kv-heads 1 --layers 4 --vocabulary 2048`.
Every 20 s, the first got `20:8000:200` and `40:1155:400`, and the second `30:30000:200` and `100:8000:500`.

| Peak MiB | Default limit | Defaults, 10 minutes | Deadlines of 300 s and 30 s, shorter outputs, 160 s more |
|---|---|---|---|
| Member | 1,992 | 1,212 | 1,212 |
| Replica | 2,988 | 1,371 | 1,371 |
| Gateway | 2,988 | 888 | 750, after its restart |
| Coordinator | 2,988 | 98 | 99 |
| etcd | | 59 | |
| Requests served; refused; failed | | 127; 5,573; 0 | 228; 1,288; 4 |

With the defaults, time runs out before memory does, so the second phase was needed to reach the members' KV limit. Its four failures
were "the member is full" as an error event in a stream that had already got status 200, instead of a 429. No process died.

[task-takeover.md](task-takeover.md) continues with the Q4 targets.
