# Resuming a long stream with log probabilities stalled a gateway for up to 10 s

**Found by** a model-run test of the APIs, after a gateway's crash. One of the clients then showed it without a fault: each of a hold's 64 attachments is free.

**Cause.** A replay encodes every event in one callback, and then drops those that the client has.

**Fix.** The log probabilities of those events are not encoded. The rest is [early-resume-stalls-gateway](early-resume-stalls-gateway.md).

**Cost.** None.

**Test.** `test_replay_encodes_few_log_probabilities_at_once` in `tests/api/test_replay_costs.py`.
