# The adaptive judge

## Problem

No honest member may be convicted, although its upstream neighbour chooses its input. A search for an input with a zero
update makes honest float32 score up to 55, while skipping the block scores 0.5. In the benchmark, a fixed threshold of
1e-4 would have convicted 93,706 times in 10.3 million comparisons, and one of 0.1 still 31,718 times.

## The noise of the judge's runs

| Version | Reasoning | Result |
|---|---|---|
| Noise on each product's elements | The design's starting point. | Not kept. The first product of a block has the same operands in every run, so its accumulation error is sampled once, and that error is proportional to the summands, not to the result. |
| Plus noise on the left operand | Covers cancellation in every product. | No conviction in 200,400 comparisons on `tiny`; no acquittal needed more than one noisy run. |
| Plus one error per row of the product, of random sign in 30 runs and constant sign in 2 | Independent errors average out over a row by up to the square root of its length; a bias does not. | Chosen. No conviction in 10,272,000; one noisy run always sufficed. A smaller trial on SmolLM2 once needed two. |

The third step came from the argument, not from a failure: no search produced an input that defeats the second. It
raises the noise by about a fifth, and the floor, not the noise, decides the smallest cheat on natural inputs.

The noise is BLAKE3 output keyed by the input. NumPy's generators do not promise the same stream across versions, and a
fixed seed would let an attacker optimize an input against the 32 known patterns.

## Convicting from a prefix

A conviction needs all 32 runs. Over a whole job that is at least 35 times the job's prefill, which for 1,024 tokens of a
SmolLM2 block is more than 18 s. One token convicts, and depends only on earlier ones, so the judge first tries the prefix that ends at
the first grossly wrong token. Convicting a garbage `medium` job then costs little more than a `short` one (14 against
10 ms per `tiny` job). A cheat in only the last token still costs the full 35 replays.

**This introduced a false conviction.** With weights that overflow at position 1, an honest prefill has NaN at position 0
too, because the masked weight 0 times infinity is NaN. The judge's prefix of one position was finite, so it convicted.
A test reproduced it, and the judge now convicts nobody when its own replay of the whole job is not finite. The first
10 million comparisons ran before this fix. They were repeated at commit 0086983, with the final judge and the tiled
kernels: no conviction in 10,272,000, and one noisy run always sufficed.

## The floor

| Floor | Honest SmolLM2 jobs that escalate | 12-bit weights caught, SmolLM2 | 8-bit weights caught, one-token jobs | One update scaled by 1.0003 |
|---|---|---|---|---|
| 1e-5 | 205 of 12,096, and 9 of 96 long jobs | 98% | 81% | 100% |
| 1e-4 | 0 | 95% | 50% | 100% |
| 1e-3 | 0 | 9% | 25% | 0% |

An escalation costs 2.5 ms for a `short` job on `tiny` and 19 ms for a `medium` one, against 0.3 and 1.8 ms for a pass.
At 1e-5 that would add 13% to the replicas' work on short SmolLM2 jobs. It would cost far more in screen mode, where each
disagreement sends two jobs to a replica whose budget is 0.5%. 1e-3 saves nothing over 1e-4 and misses more. 1e-4 stays.
Its headroom on SmolLM2 is thin, though: the largest natural score was 6.9e-5, so a deeper block will escalate
sometimes. That costs time, not correctness.

## Tokens

Gumbel-max was planned but not measured. With logits within the margin, a property test over tied logits and boundary
values of `top_p` finds no rejected honest token, and the 10 million comparisons had none. On random logits, at most 1 of
3,900 wrong tokens was accepted. The margin uses the square root of the hidden size. The worst-case bound, linear in it,
would be 11 times wider at a hidden size of 8,192.

`top_p` is applied by rejection instead of by sorting: take the best key, and while the more probable tokens already
total `top_p`, take the best among those. Near the largest float64 temperature the keys overflow and that loop need not
end, so the temperature is limited to 100.

## RoPE angles

transformers multiplies the position and the frequency in float32. At 2,048 positions that alone scored 4.7e-5 against
float64 angles on SmolLM2's first block, and it grows with the position, in a way that the judge's noise does not model.
The contract therefore says float64 angles.

## An untrusted reference

In a screen the reference is another member's output. A screen of values near the largest float32 made the score's scale
overflow, so every error divided to 0 and the screen agreed with anything. An independent review found this; the tests
had only put such values in the claimed output. A row whose scale overflows now scores infinity.
