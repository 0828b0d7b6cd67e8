# A failed choice was charged, but missing from `usage` and `shardex.choices`

**Found by** a model-run test of the clients. A member died during one choice of a stream, and the account paid more than the last event stated.

**Cause.** The engine raised the error and dropped the final record, so the response listed only the choices that succeeded.

**Fix.** A choice that fails after it sent tokens reports them and its record. If a store stall keeps the record from being durable, its entry has the request ID
and `"jobs": null`. If every choice fails, these totals precede the final error event. It has no cost.

**Test.** `test_last_event_states_the_charge_of_a_failed_choice` in `tests/api/test_billing.py`. The script on real processes passes.
