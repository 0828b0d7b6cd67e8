# A lost gateway's last audit seed was never published

**Found by** a model-run test of clients' histories. The seed of a gateway that was stopped for good was still secret after 12 minutes.

**Cause.** Only its own gateway closed an epoch.

**Fix.** Any gateway shows the seed of an epoch that expired a minute ago if its gateway has not written to the store for a minute. By then that gateway's
lease has ended its jobs. It opens no ticket in an epoch that expired 30 s ago, so a gateway that was only paused draws nothing with a public seed.

**Cost.** After a long store outage, requests may get 503 for one more second. Both ages were first taken from wall clocks, which [failed](slow-gateway-clock-reveals-seed.md).

**Tests.** `test_seed_of_a_lost_gateway_is_published_only_once_it_can_draw_no_more` in `tests/gateway/test_epochs.py`. The script on real processes passes.
