# A scheduler's full disk stopped a model while health was ok

**Found by** a model-run test of the operator's tools. Every request got 429 through both gateways, for as long as a member was witnessed.

**Cause.** The gateway could not reserve spool space for witnessed edges. Health and placement knew only a list of causes, which lacked this one.

**Fix.** [Outcomes decide](../health-from-outcomes.md). The model is shown as unavailable, and moves after 15 s. In the script, 140 requests were refused and all later ones were served.

**Not done.** The router does not avoid witnessed members meanwhile, so a co-op with one gateway stays down, and says so. Refused attempts still use up a member's 200 witnessed jobs, though not its witnessed time.

**Test.** `test_model_that_fails_for_an_unknown_cause_is_shown_at_every_gateway_and_moves` in `tests/e2e/test_health.py`, and `tests/gateway/test_outcomes.py`.
