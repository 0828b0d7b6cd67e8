# Some ways to frame an honest member had no directed search

**Found by** a model-run review of the journal. Two [searches](../framing-searches.md) had convicted honest members, and experts, spans, resumed jobs, sampled tokens, sinks and clamps had none. **Partly open.**

These ran against the judge of `9fdf939d`, through the library. Its [limit at unstable positions](honest-jobs-end-undecided.md) has risen since, which changes no conviction. None convicted an honest member.

| Search | Size | Result |
|---|---|---|
| `benchmarks.tolerance.honest` on `tiny`, int16 cache | 200,398 comparisons | 343 undecided, all on inputs with a searched zero update |
| `alignment`, SmolLM2's block 1, float32 cache | 16 jobs | At most 0.20 of the tolerance |
| `thresholds`, SmolLM2, float32 cache, seed 1 | One search | No conviction; 4 without the test of the norms |
| `cancellation`, SmolLM2, seed 4 | 4 jobs | No conviction, but none without that test either, so it shows little |
| `expert_framing qwen3_moe`: inner, resumed and last jobs, and spans | 4 inputs per attack and cache | No conviction. [A larger run](../expert-routing.md#directed-search) with three families is older. |
| The 18 stored jobs of the searches on SmolLM2, as resumed jobs | 18 jobs | No conviction (`test_framing_of_a_resumed_job`) |
| Sampled tokens on `tiny`: a state bisected to the boundary between two tokens, for six sampling settings | 65,208 states at 2,717 boundaries | A drifting head always chose the judge's token. Greedy float32 logits differed in 5,213. The script was not kept. |
| The same 18 jobs, given to the span's judge with one block | 18 jobs | **17 mismatches** |

A span's judge has no test of the conditioning, and no bound for aligned drift. It never convicts, but a mismatch suspends and disputes. An honest member is in a span only while neither end supplies its edge, and that edge ends the dispute.
This was not tried on a running co-op.

## Not run

- A search with gradients against a resumed job, a span or a router. The resumed jobs above were fitted to a fresh job.
- Any search against attention sinks, clamped activations, sliding windows or recurrent layers, beyond the input families of `honest` and the repeated rows of `recurrence`.
- Any search on a trained router, or on a trained model other than SmolLM2.
- `cancellation` with the judged member's own drift. It still draws another, so it understates its attack.
- With this judge: `flips` and `repetition` beyond their quick tests, `thresholds` with an int16 cache or `--linear`, and `honest` on other families.

No expected failure shows a missing search. The two known ways to misjudge an honest output have theirs: [aligned flips](aligned-input-frames-member.md) and [relabelled evidence](relabelled-evidence-frames-member.md).
