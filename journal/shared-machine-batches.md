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
