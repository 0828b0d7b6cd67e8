# False routing digests left every check of a cheater undecided

**Found by** a model-run test of model families, on a running co-op with a Mixtral made from SmolLM2. A member sent random digests, and noise for every decode step.
After 2,017 such jobs it was active, with all its credit.

**Cause.** Under a digest that no swaps explained, the judge gave up at the first position where its noise could flip an expert that it had not searched. With an int16 cache that was
within 64 positions, and the member decided whether its digests were explained.

**Fix.** Rows [name the experts](../expert-routing.md#naming-the-experts). The judge runs them, and compares each gap with the noise of its own layer. A false or malformed choice convicts;
no choice ends the judgement.

**Cost.** See the same entry.

**Tests.** `test_false_choices_do_not_excuse_wrong_states` and `test_instability_that_a_false_choice_causes_does_not_excuse_it` in `tests/audit/test_expert_routing.py`, and
`false-routing` in `tests/e2e/test_expert_strategies.py`.
