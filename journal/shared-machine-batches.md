# Sixteen streams on one machine

With four members on the same 6 cores, the worst gap to llama.cpp RPC was SmolLM2-1.7B in bfloat16 on 16 streams: 50 against 134
tokens/s in a first, short run. Members divide the streams into four batches so that separate machines work at once. On one machine
that reads the weights four times per round, over one memory bus. The host's other 26 cores were busy throughout.

## Attempts

A larger minimum batch did little: 50, 57 and 70 tokens/s with 4, 8 and 16 jobs, one run each. Batches that start apart have no reason to
merge. With `lockstep_batches`, the first member therefore waits for every stream of its previous batch. A stream that
misses the timeout is not awaited again.

A trace then showed members on 1 or 2 threads for seconds, with the other cores idle. The prompts had made them compete, and each
doubling waited for 0.4 s of passes, while a member computes for only a fraction of the time. The wait is now an eighth of the contention's
duration so far, and ends after one good window.

| 1.7B in bfloat16, alternating runs | 16 streams, tokens/s | One stream right after them |
|---|---|---|
| Before | 61, 53, 69 | 12.2, 13.4, 12.8 |
| Lockstep | 91, 94, 78 | 14.6, 12.1, 14.8 |
| Lockstep and the faster recovery | 98, 98, 102 | 13.5, 18.8, 18.2 |

The faster recovery costs little under lasting contention. Two Q4 layers beside three busy loops took 9.7 to 12.1 ms against 9.8 to 13.9, and beside
six 128 to 132 against 118 to 129.

**The wrong guess was that `up` could always turn lockstep on.** Q4 is bound by arithmetic, and separate batches hide the hops: 135M fell
from 818-913 to 597-634 tokens/s, and 1.7B from 123 to 107 in one pair. 135M in bfloat16 gains nothing certain. So it is a switch.

With all 16 streams running, a lockstep round takes about 105 ms, or 150 tokens/s. The rest of the gap is the start, where prompts are sliced
over 25 rounds to protect the running streams, and probably the replica's checks at the end. Longer slices would break the bound on token gaps.

## Result at `a8d9a46`

Ranges of three alternating runs. Both systems' 16 streams now include their prompts; before, only ours partly did. llama.cpp ran
135M with 4 and 5 threads, after 3 and 6 had been no better, and 1.7B only with 5.

| Tokens/s | One stream | llama.cpp | 16 streams | llama.cpp |
|---|---|---|---|---|
| 135M, bfloat16 | 115-119 | 63-68 | 454-610; lockstep 457-590 | 522-651 |
| 135M, Q4_0 | 144-184 | 83-96 | 851-979 | 399-459 |
| 1.7B, bfloat16 | 15.1-18.1 | 14.5-17.8 | 55-72 | 116-130 |
| 1.7B, Q4_0 | 36-41 | 25-29 | 100-117 | 35-68 |

## Lockstep by default

The guess that bfloat16 needed a better many-row kernel was wrong: 16 rows of 1.7B ran at 690 to 840 GFLOP/s on 6 threads, where
`benchmarks.roofline` measured 820 to 1,100. llama.cpp rounds activations to bfloat16, which doubles its arithmetic and could not be judged. Three
bfloat16 parts per activation would be exact, but need 1.5 times our instructions.

These runs used generated weights of the same shapes on 6 cores of VMs, without the comparison with the unsplit model. They differ by 10% by chance.

| Change | Before | After |
|---|---|---|
| Prompts of up to 64 tokens join the decode batch; 1.7B, tokens/s, not alternating | 80 | 106 to 118 |
| 6 threads instead of 4 for 135M, with [takeover](task-takeover.md); ms per 16 rows | 9.9 to 10.2 | 7.6 to 7.7 |
| Two batches of 8 with 3 threads each, which hide the hops; 135M, tokens/s, a prototype | 769 to 781 | 938 to 954 |
| The same for 1.7B, rejected | 105, 115, 125 | 92, 112, 100 |
| One slow window no longer reduces the threads, with shrinking tasks; 1.7B on two machines | 94; 118 | 102; 126 to 132 |
| 135M's passes on the event loop; not adopted | 702 to 798 | 769 to 781 |
| A thread that faults in KV pages early, rejected (`experiments/kernels`); 1.7B, medians of 3 and of 7 pairs | 122; 114 | 125; 116 |

Appending keys by segment, and letting a thread reduction expire while idle, had no gain that the noise did not hide.
All changes together took 135M from 411-567 to 589-671 tokens/s, and in Q4 from 714-830 to 931-1,095 (`9bdf26b` and `bcbea88`, alternating).

`up` turns lockstep on for unquantized models above 128 MiB, if one pass can use over half of its chain's cores.

**That default first broke the bound on token gaps.** In `benchmarks.mixed_lengths` with 4,000-token prompts, the p99 gap grew 2.9 to 3.7 times,
against 1.6 to 2.1 without lockstep. A member now suspends lockstep while it has a long prompt: 39 to 47 ms, or 1.4 to 1.6 times. Without lockstep it is
27 to 42 ms. With no long prompt, lockstep's median gap is lower, 9 to 11 ms against 13, and its p99 higher, 30 against 22.

| Real weights at `37f8c83`, tokens/s, alternating | shardex | llama.cpp, 5 threads | 6 threads |
|---|---|---|---|
| 135M, one stream | 95, 96, 75 | 52, 36, 45; with 4 threads 60, 44, 55 | 23, 18, 24 |
| 135M, 16 streams | 666, 605, 645 | 616, 366, 512 | 313, 328, 376 |
| 1.7B, one stream | 14.4, 19.7, 21.3 | 14.8, 12.5, 14.4 | 12.2, 15.9, 14.8 |
| 1.7B, 16 streams | 122, 138, 120 | 122, 118, 126 | 96, 149, 132 |

### The remaining miss

The last row is 0.92 of llama.cpp. A run with its checks is 4.23 TFLOP, and those cores measured 680 to 910 GFLOP/s, median 807. That allows 195
tokens/s, or 1.6 times the result. A run also reads 16.5 GB of KV cache at 78 GB/s, and faults in 384 huge pages, for which the hypervisor takes
up to 4.8 ms each. With both, and the faults spread over all cores, the limit is 178, or 1.46 times. Nine runs on three other VMs at `6e41063` gave
113 tokens/s at 736 GFLOP/s: factors of 1.57 and 1.43.

In a traced run of 7.8 s, a round of 16 streams took 94 ms, which is 170 tokens/s. The prompts, their page faults and the previous run's checks took 1.3 s,
and the second pages' faults 0.4 s. llama.cpp allocates its cache before it is timed.
