# A forwarded model was listed as servable while no replica answered

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_remote_model_needs_a_replica`.

**Found by** a model-run test of the API's clients. With two cells and the only replica down, the audit windows filled. A model's own gateway
then reported `is_servable: false`, and the other cell's gateway `true`, although every request failed.

**Cause.** A gateway looked only at the windows of its own cell's members.

**Fix.** It lists a forwarded model as not servable while no replica of one of its blocks answers.

**Cost.** It does so before the other cell's windows are full, while some requests still succeed. They are still forwarded.

**Test.** `test_forwarded_model_needs_a_replica` in `tests/api/test_servable.py`. The reproduction passes.
