# One client's long prompts marked a model as failing

**Found by** a model-run review of health from outcomes. The large holders' audit windows were full, and one client repeated a prompt that fit no small holder. `is_servable` became false and the partition moved, although short requests succeeded.

**Cause.** A request that needs a larger member was exempt only after `NoRouteError`. A full window raises `OverloadedError`.

**Fix.** A refusal does not count if the smallest job has a route, and the request's own has none.

**Cost.** None.

**Test.** `test_full_window_counts_unless_a_smaller_request_has_a_route` in `tests/gateway/test_outcomes.py`.
