# Five members served neither of two models

**Found by** a model-run test of partitions and memory limits. With holders [1, 1, 1, 0] and [1, 1, 0, 0], nobody moved.

**Cause.** A sole holder was never spare, even if its model could get no chain.

**Fix.** The model that lacks the fewest blocks takes the holders of other incomplete models, if they complete it. A donor must have lost a block for 60 s, so that members which return after a wide outage download nothing. The script's model is served after 13 s.

**Test.** `test_holders_of_a_model_without_a_chain_complete_another` and `test_models_keep_their_holders_while_absent_ones_may_return` in `tests/coordinator/test_placement.py`.
