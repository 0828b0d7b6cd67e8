# Judging mixtures of experts

A router runs the experts with the largest logits. Drift of 1e-6 can flip a near tie, which changes that position's output
by tens of percent and later positions through attention. The judge's noisy runs rarely repeat the same flip.

| Option | Result |
|---|---|
| The dense judge, unchanged | It convicts 22 of the 26 honest jobs with a flip, which is 7% of all jobs at 8 of 128 experts. |
| Blend two experts across a near tie | Not built. The function becomes continuous, but its tokens are no longer those of transformers. |
| Excuse the rows after a near tie | Not built for blocks: near ties are so common that a cheater would be excused within a few positions. |
| Search for the flips from the outputs | Not built. The last block has no outputs for the prompt, so a conviction must exclude every subset of its near ties, at one pass each. |
| Send the choices | Not built. The last block has no rows to carry those of the prompt. |
| Send an XOR digest of the choices per layer | Chosen. |

The digest is linear over GF(2). Layer by layer, the judge lists its 48 nearest ties and solves for the swaps that
explain the difference, in the same pass. Noisy runs then repeat those choices, so they measure only rounding. A digest
that no swaps explain is ignored, and the output is judged against the judge's own routing. The exception is a flip outside
the candidates that 8 times a noisy run's error would cause: the rows from there on are undecided.

## Measurements

`python -m benchmarks.tolerance.experts qwen3_moe --request-count 80` and `mixtral --request-count 150` at f925b0e, one core
each. Random weights, hidden size 256, 4 blocks of 4 layers, 1,155 + 211 positions, drift 1e-6. No trained mixture of
experts was available, and a trained router may have more ties.

| | 8 of 128 | 2 of 8 |
|---|---|---|
| Honest jobs; with a flip | 320; 26 | 600; 7 |
| Convicted; undecided | 0; 0 | 0; 0 |
| Convicted if the digests hide the flip | 22 | 6 |
| Largest honest score (the floor is 1e-4) | 8.0e-5 | 8.7e-5 |
| One expert fewer: convicted; smallest score | 64 of 64; 0.024 | 120 of 120; 0.11 |
| Honest spans; suspended; undecided | 160; 0; 0 | 300; 0; 0 |

One request with `--prompt-length 16000` at 8 of 128: no honest job was convicted or undecided, one had a flip, and all four
with one expert fewer were convicted.

## What went wrong

At first a row held only its own block's digests, and a span that differed after a near tie passed undecided: 34 of 160 and
11 of 300 honest spans. Two colluders could have been honest up to the first near tie and skipped the rest. Rows now
forward the earlier blocks' digests, at 8 bytes per layer, so the replicas replay a span with the claimed routing.

## One digest for a whole prompt broke P4

The first row of a last block, or of a resumed job, covered all earlier positions with 48 candidates. We guessed that only a
requester could craft more ties than that. But the previous member can close the 52 smallest gaps of any prompt. At hidden
size 1,024, 2 layers per block and 4,000 positions, that scored 2.0e-5 and passed. The last member then returned its input with zero
digests, scored 0.51, and passed as undecided (one job). At hidden size 256 and 1,155 positions, the accomplice scored 1.8e-4 and was convicted.

| Option | Verdict |
|---|---|
| An undecided job counts against its member | An upstream member or a requester could aim that at an honest one. |
| Noisy runs that flip the ties set the tolerance | Flips have large effects, so the rows would mostly stay undecided. Not built. |
| Ask the member for its choices afterwards | It is their only holder, so an honest crash would end in a suspension. |
| The last edge starts with a **trace**: the digests of every eighth position | Chosen. It costs one byte per layer and position. The same job is now convicted. |

A resumed job is judged by its inherited rows' digests. A replacement whose rebuilt cache ran other experts therefore refuses,
and after a second failure every block recomputes. With injected drift, about 8% of rebuilds of 1,366 positions would differ, by the table above.

At 6e3f533, `qwen3_moe --request-count 10 --tied-request-count 3` convicted none of 40 honest jobs (4 with a flip), and all 3 tied ones.
Two co-ops ran a Mixtral with two near-identical router rows for 50 s each, one with screens, with 90% of jobs drawn and 0.4% of steps
failing. Of 251 failovers, 212 were resumed, and 6 rebuilds refused; all 2,511 checks passed.

## Limits

- A member may choose among experts within 0.01 of a tie. That saves no work.
- A span that ends in the last block has no trace of its earlier blocks. If that leaves it undecided, [its job is disputed](bugs/expert-ties-leave-check-undecided.md).
