# Encoding log probabilities stopped the gateway's event loop

**Found by** a model-run test of clients. A buffered answer with `n=17`, 2,048 tokens and `top_logprobs=20` stopped the gateway for 5 s. At the
documented maximum it took 17 s, and the lease expired.

**Cause.** Each choice was encoded in one call, and 16 choices ended in one iteration of the loop. All 35,000 tokens' entries also stayed in
memory as objects until the last choice ended.

**Fix.** A finished choice is encoded 32 tokens at a time, straight to JSON. One response's choices take turns, so an iteration of the loop
encodes one part per response. The same holds for an echoed prompt, and for a fully verified stream, whose events are all encoded at its end.

**Rejected.** Encoding each token as it arrives would be wrong with full verification, whose replay replaces the log probabilities. A thread would
hold the interpreter lock for 5 ms each time that the loop released it.

**Cost.** One iteration of the loop per 32 tokens.

**Test.** `test_log_probabilities_are_encoded_in_parts` in `tests/api/test_choices.py` counts the tokens encoded per iteration. The script on real
processes passes.
