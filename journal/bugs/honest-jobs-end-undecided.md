# Honest jobs ended undecided on models with an int16 cache

**Found by** a model-run review of the judge, on co-ops that de4456cf had created, with honest members and the default drift. On SmolLM2, the prompt `" asyncio relatively"` left 124 of 150 requests
tainted and block 0's member unpaid. On `tiny` with key biases of 300, random prompts did so in 221 of 400. Each job also added a row to the store, and kept its member fully drawn.

**Cause.** From the first unstable position on, only a score within the floor passed. Honest members score up to 0.0117 there (100 patterns of drift), and the noisy runs mostly more.
The searches for undecided checks had used ordinary chat, and the tests' honest member had no drift.

**Fix.** Such a position also passes a score that a noisy run has reached, up to 0.0125, as with a finite tolerance. It still convicts nobody. Both cases now have no undecided check.

**Cost.** No further run. On such inputs, errors up to 0.0125 are paid, and so are 8-bit MLP weights, which score 0.006 to 0.008.
A limit of 0.004 was tried first, to keep those unpaid. It fitted one member's drift: 22 of 60 other members exceeded it on SmolLM2, so no limit separates the two. Another prompt or member may exceed 0.0125 too. Health names an int16 model only once a check is undecided, which now usually takes a cheater.

**Tests.** `test_honest_drift_passes_at_unstable_positions`, `test_skipped_mlp_does_not_pass_at_unstable_positions` and `test_two_words_hide_no_cheater_on_smollm2` in `tests/audit/test_auditability.py`.
