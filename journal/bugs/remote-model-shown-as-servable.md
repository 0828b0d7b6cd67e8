# A model that failed was servable at every other gateway

**Found by** a model-run test of the status page. With a member that refused every input, or a sole holder killed, only the model's scheduler showed the fault.

**Cause.** Other gateways saw only the number of holders, and that the scheduler answered.

**Fix.** Each scheduler [publishes](../health-from-outcomes.md) the models that it cannot serve.

**Test.** `test_remote_model_is_servable_unless_all_its_schedulers_report_failures` in `tests/api/test_servable.py`, and `test_model_that_fails_for_an_unknown_cause_is_shown_at_every_gateway_and_moves` in `tests/e2e/test_health.py`.
