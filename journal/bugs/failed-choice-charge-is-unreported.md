# A failed choice was charged, but missing from `usage` and `shardex.choices`

**Found by** a model-run test of the clients. A member died during one choice of a stream, and the account paid more than the last event stated.

**Cause.** The engine raised the error and dropped the final record, so the response listed only the choices that succeeded.

**Fix.** A choice that fails after it sent tokens reports them and its record. If a store stall keeps the record from being durable, its entry has the request ID
and `"jobs": null`. If every choice fails, these totals precede the final error event. It has no cost.

**Test.** `test_last_event_states_the_charge_of_a_failed_choice` in `tests/api/test_billing.py`. The script on real processes passes.

**It returned with [continuations](../../docs/protocol.md#continuations).** A choice that loses its block's last holder is now offered to the other schedulers first. Each
refusal replaced its record with `"jobs": null`, although that record was durable, and a continuation that failed after sending tokens did the same. The charge itself was right.
The choice now keeps the records of all its parts, and a failure reports their jobs together if all are durable. The script then stated 19,868 of the 19,868 charged.
`test_failed_continuation_states_the_charge_of_every_part` in `tests/api/test_continuations.py` covers both cases.
