# A paused or cut-off gateway accepted a deleted API key

**Found by** a model-run test of the operator's tools. Forty seconds after its deletion, an admin key granted credit and transferred a whole
balance, once the gateway had recovered.

**Cause.** Authentication read the mirror, whatever its age, and the ledger's routes need no lease.

**Fix.** A gateway confirms its keys with the store every 2 s. If that is over 20 s ago, a request first waits up to 3 s for a confirmation,
and is authenticated again. A grant or transfer is also authenticated again after its own read of the keys. `/v1/models` is exempt, since
`/v1/status` shows the same without a key.

**Cost.** One read per gateway every 2 s. After 20 s without the store, a request's 503 takes up to 3 s.

**Test.** `test_deleted_key_is_refused_by_a_gateway_with_a_stale_mirror` in `tests/api/test_access.py`. The script on real processes passes.
