# A paused honest member excused its cheating neighbour

**Found by** a model-run test of clients' histories. After a gateway's crash, the last member was paused for 30 s. Its neighbour withheld their edge, and its wrong job was paid.

**Cause.** A paused member is still connected, so three fetch timeouts counted as three denials.

**Fix.** A member whose latest fetch got no answer counts as absent. Besides, no job is excused while the crashed gateway, which
[saved the outer edge](outer-edge-withheld-after-gateway-crash.md), is registered and down.

**Cost.** In this case the check stays open for the paused member, for up to 120 s after that gateway is removed or returns without its copy.

**Tests.** `test_paused_holder_of_the_last_copy_counts_as_absent` in `tests/gateway/test_adopted_checks.py`. The script on real processes passes.
