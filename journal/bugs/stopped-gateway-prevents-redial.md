# A stopped gateway prevented the redial of the running one

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_request_is_repeated_after_a_lost_connection`.

**Found by** a model-run test of recent fixes. With a cell's other gateway stopped, 0.3 s of lost SYN packets gave 33 of 36 forwarded
requests a 503.

**Cause.** [The redial](rolling-restart-refuses-forwarded-requests.md) applied only to the last target, and the stopped gateway counted
as one.

**Fix.** Only connected targets count.

**Cost.** None. In one run, a request just after the loss still got 503, probably because a health probe had failed; that was not confirmed.

**Test.** `test_only_target_is_dialled_again_after_a_timeout` in `tests/api/test_forwarding.py`. The script on real processes passes.
