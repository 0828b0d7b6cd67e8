# A stopping replica reported that it had no models

**Found by** an intermittent failure of `test_model_without_a_copy_is_reported_as_lost`. Probing every 2 ms showed it in both of two stops.

**Cause.** A replica stops seeding before it closes its connections. In between, it answered a coordinator with an empty list, marked as
final. Health waits 10 s before it reports a loss, which hid this outside the test.

**Fix.** The answer of a replica that has stopped seeding is not final.

**Cost.** None.

**Test.** `test_stopping_replica_does_not_report_its_models_as_lost` in `tests/replica/test_storage.py`.
