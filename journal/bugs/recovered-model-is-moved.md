# A model was moved when its outage ended

**Found by** a model-run review of health from outcomes. All replicas were paused until requests had been refused for 20 s. When they resumed, the partition left its healthy scheduler, which was then excluded for 60 s.

**Cause.** A move needed 15 s of failures and an available chain, but tested the chain only at the end. So the failures without one counted as soon as it returned. Only the end of a request cleared them.

**Fix.** A move needs 15 s of failures that each had an available chain. A model does not fail while one of its requests produces tokens.

**Cost.** A scheduler whose own fault also keeps its members' windows full keeps the model, unless a rule for whole gateways applies.

**Test.** `test_only_failures_with_an_available_chain_move_a_model` and `test_model_has_recovered_once_a_request_produces_tokens` in `tests/gateway/test_outcomes.py`.
