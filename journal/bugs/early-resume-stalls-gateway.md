# A resume from an early event encodes all later log probabilities at once

**Open.** It is what remains of [resumed-logprobs-stall-gateway](resumed-logprobs-stall-gateway.md), and was found while fixing that.

**Cause.** A replay is one callback, and the events that the client lacks must be encoded. A client that paid for a long stream with `top_logprobs` can ask for that 64 times.

**Considered.** Yielding within the replay would let an interruption see half of the attempts, from which the checkpoint and the charge are derived.

**Left to try.** Encode the log probabilities in parts first, and handle the attachment and all later messages afterwards. To the protocol, that is only a delay.

**Test.** The expected failures of `test_replay_encodes_few_log_probabilities_at_once` in `tests/api/test_replay_costs.py`.
