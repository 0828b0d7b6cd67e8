# After `reset-membership`, a deleted key worked for a moment

**Found by** a model-run review, and shown by a model-run test of the operator's tools: a deleted admin key granted credit while the survivor's guard was paused.

**Cause.** etcd answered clients before its guard had written the key that announces lost writes. A gateway that read in those 0.2 s loaded the deleted key as valid.

**Fix.** Until that write, etcd serves the certificate that only its own guard trusts, as a joining node already does. That also holds at the restart after an interrupted reset.

**Cost.** Clients reconnect a little later after a reset.

**Test.** `test_survivor_answers_no_client_before_it_records_the_rollback` in `tests/store/test_etcd_damage.py`. The test of an interrupted reset waited by a client's read in that interval, and now uses the guard's.
