# Judging mixtures of experts

A router runs the experts with the largest logits. Drift of 1e-6 can flip a near tie, which changes that position's output
by tens of percent and later positions through attention. The judge's noisy runs rarely repeat the same flip.

| Option | Result |
|---|---|
| The dense judge, unchanged | It convicts 22 of the 26 honest jobs with a flip, which is 7% of all jobs at 8 of 128 experts. |
| Blend two experts across a near tie | Not built. The function becomes continuous, but its tokens are no longer those of transformers. |
| Excuse the rows after a near tie | Not built for blocks: near ties are so common that a cheater would be excused within a few positions. |
| Search for the flips from the outputs | Not built. The last block has no outputs for the prompt, so a conviction must exclude every subset of its near ties, at one pass each. |
| Send the choices | Rejected at first, since the last block has no rows to carry those of the prompt. [Chosen later](#naming-the-experts). |
| Send an XOR digest of the choices per layer | Chosen at first. The next three sections describe it. |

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

## Naming the experts

The digest [convicted an honest member](bugs/colliding-expert-ties-convict-honest-member.md) and [hid a cheater](bugs/false-routing-hides-cheater.md). Both came from searching.

| Option | Verdict |
|---|---|
| A keyed or nonlinear digest | The search stays bounded, so enough ties still leave a job undecided. |
| Swaps against a canonical order | A member does not know the judge's order. Listing its near ties instead needs rows of varying size, and a neighbour can tie every expert. |
| The indices, in ascending order | Chosen. 8 of 128 experts take the 8 bytes that their digest took. |

The trace now has every position and every layer, so a span that ends in the last block knows its earlier blocks' experts too. It travels in steps of 256 KiB while the prompt is computed.

The judge follows any well-formed choice, and then verifies its gap. A gap above 0.01 is compared with 8 times the noisy runs' error in that layer's logits.
Following only gaps within 0.01 would convict honest members on steep routers, as the search below shows. Using the whole run's conditioning would let a false choice destabilize later layers and so excuse itself.
Noisy runs can no longer reveal a tie, so a gross error convicts after 10 runs instead of 32, as it does without experts.

If a span's states differ from the replicas' own, its reference run follows only gaps within 0.01, and a wider one is a mismatch. Its noisy runs follow every choice; otherwise a gap of just 0.01 would flip in them, and raise the tolerance.

| Bytes per token, calculated | State | Experts in a last row: before; after | Trace per prompt token |
|---|---|---|---|
| Mixtral-8x7B | 16,384 | 256; 68 | 68 |
| gpt-oss-20b | 11,520 | 192; 100 | 100 |
| Qwen3-30B-A3B | 8,192 | 384; 388 | 388 |
| Qwen3-Next | 8,192 | 384; 964 | 964 |

The trace was one byte per layer of the last block. For a `full` request of Qwen3-30B-A3B, it now adds 448 kB: 25% of the last edge, and 0.5% of all edges. A cache keeps the same bytes per position as its block's rows.

`qwen3_moe --request-count 40 --tied-request-count 3`, with an int16 cache: none of 160 honest jobs was convicted or undecided, although 27 flipped a tie, and none of 80 spans was suspended.
All 32 jobs with one expert fewer were convicted, and all 3 tied ones.

### Earlier evidence

`audit verify` converts a version 1 file by the former search, and judges the result. Choices are padded to an odd multiple of 4 bytes, so the sizes that a receipt signs determine the format. Otherwise
anyone could relabel an honest job's file, and have its choices read as digests. Twelve jobs that de4456cf's library encoded and judged, four of them honest with flips, kept their verdicts.

A running co-op converts [a check that is open across the upgrade](bugs/open-expert-check-across-upgrade.md) too.

### Directed search

`python -m benchmarks.tolerance.expert_framing FAMILY --input-count 20`, for random Qwen3-MoE, gpt-oss and GLM, with both cache types. Eight honest members compute each input, as an inner, a resumed or a last job.

| Attack | Comparisons | Convicted | Undecided | Jobs with a gap above 0.01 | Of those, convicted at a factor of 0.5; without noise | Spans; suspended |
|---|---|---|---|---|---|---|
| Twice the active experts tie at every position | 1,440 | 0 | 0 | 0 | | 60; 0 |
| A router's rows differ by a millionth | 1,440 | 0 | 0 | 0 | | 60; 0 |
| Ties in routers with 100,000 times the weights | 1,440 | 0 | 840 | 526 | 0; 523 | 60; 40 |
| A state cancels before a router with 30 times the weights | 1,440 | 0 | 184 | 45 | 0; 2 | 60; 8 |

The judge's factor is 8. The last two attacks gave GLM no wide gap, and cancellation gave gpt-oss none, so they show little there. No trained router was available, and no search used gradients.

## Limits

- A member may choose among experts within 0.01 of a tie. That saves no work.
- An input that makes a router ill-conditioned leaves its job undecided. If both ends of an inner edge also lack that edge, [the span is disputed](bugs/expert-ties-leave-check-undecided.md).
