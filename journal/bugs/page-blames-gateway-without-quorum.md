# Without a store quorum, the page blamed the gateway

**Found by** a model-run test of the fixes to answers. For the whole outage, it said "The gateway is not answering", and kept "servable".

**Cause.** `/v1/status` waited 5 s for the store, which is the page's own timeout.

**Fix.** It no longer asks a store whose latest probe failed. While the state is `down`, it lists no model as servable.

**Cost.** None. Until the first probe fails, about 7 s into an outage, the page can still time out.

**Test.** `test_status_does_not_wait_for_a_store_that_is_known_to_be_down` in `tests/api/test_servable.py`. The script on real processes
passes.
