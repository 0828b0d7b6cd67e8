# A model whose defaults need a replica was servable without one

**Found by** a model-run test of the fixes to answers. With a default `repetition_penalty` and the only replica paused, a plain chat got 503
after 60 s.

**Cause.** `is_servable` considered replicas only for checks.

**Fix.** Such a model is not servable while no replica of its last block answers.

**Cost.** None.

**Test.** `test_model_with_a_default_penalty_needs_a_replica` in `tests/api/test_servable.py`. The script on real processes passes.
