# Honest jobs ended undecided on models with an int16 cache

**Found by** a model-run review of the judge, on co-ops that de4456cf had created, with honest members and the default drift. On SmolLM2, the prompt `" asyncio relatively"` left 124 of 150 requests
tainted and block 0's member unpaid. On `tiny` with key biases of 300, random prompts did so in 221 of 400. Each job also added a row to the store, and kept its member fully drawn.

**Cause.** From the first unstable position on, only a score within the floor passed. Honest members scored up to 0.0018 there, although that was at most 0.044 of the noisy runs' own scores.
The searches for undecided checks had used ordinary chat, and the tests' honest member had no drift.

**Fix.** Such a position also passes a score that a noisy run has reached, up to 0.004. It still convicts nobody. Both cases now have no undecided check.

**Cost.** No further run. On such inputs, errors up to 0.004 are paid. A limit of 0.0125, as for a finite tolerance, was rejected: 8-bit MLP weights score 0.006 to 0.008 there, and must stay unpaid.
The limit is measured, not derived, so another prompt may exceed it. Health names an int16 model only once a check is undecided, which now usually takes a cheater.

**Tests.** `test_honest_drift_passes_at_unstable_positions`, `test_8_bit_weights_do_not_pass_at_unstable_positions` and `test_two_words_hide_no_cheater_on_smollm2` in `tests/audit/test_auditability.py`.
