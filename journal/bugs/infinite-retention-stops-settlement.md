# `receipt_retention_days = inf` stopped settlement, with health "ok"

**Found by** a model-run test of the operator's tools. The settler process exited about once a second.

**Cause.** The setting had no upper bound, and reached that process as JSON, which has no infinity.

**Fix.** A coordinator refuses a value above 1,000,000 when it starts. Any settler that cannot run now shows as `settlement_stalled`; see
`large-checkpoint-stops-settlement.md`.

**Test.** `test_invalid_value_is_refused_with_its_key` in `tests/node/test_config.py`. The script on real processes passes.
