# Large query and key biases left a cheater unverified

**Found by** a model-run test of the checks. On `tiny` as Qwen2, with biases of 150 or more in layer 0, a member sent noise in 2,112 jobs and passed every check. A test of the clients showed the same with biases in
the last layer, and with large gains in the norms of queries and keys.

**Cause.** One large channel sets a key's int16 step, and a large query multiplies that step. Scores moved by over 0.2, so ordinary prompts were unverified, which counted as a pass.

**Fix.** As for [the two words](two-word-prompt-hides-cheater.md). `publish` also runs [the judge's noise on a sample](../kv-dtype-selection.md), and refuses a model that float32 leaves undecided, as with biases of 1,000.

**Cost.** With biases of 300 the tolerance is about 0.09, so only gross errors convict.

**Tests.** `tests/audit/test_auditability.py` covers 13 families, and `tests/e2e/test_undecided_checks.py` serves such a model and convicts the behavior `after-first`.
