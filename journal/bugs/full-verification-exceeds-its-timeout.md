# A fully verified request could hold its slot almost indefinitely

**Found by** a model-run review, and reproduced by a model-run test of the API's clients. On tied experts, a request for 2,000 tokens had
no response after 240 s.

**Cause.** Each replay had its own 120 s, and [replicas add a token per replay](full-verification-fails-on-tied-experts.md).
Between those, up to 133 attempts each generated all remaining tokens.

**Fix.** The replays that add tokens share one timeout of 120 s. That alone did not end the request within 240 s. So the replicas' share also doubles
each time that it is needed, and a request whose every token is replaced takes at most 16 attempts.

**Result.** The reproduction gets 200 after 157 s. A request for 1,000 tokens takes 60 s and 14 attempts, instead of 184 s and 67.

**Cost.** A request that needs more than 120 s of added tokens gets 503. There is still no timeout for the whole request: each attempt's own
replay has 120 s, because one replay of a large model can take much of that, and a total would fail such a request at its first replaced token.

**Tests.** `test_replays_that_add_tokens_share_one_timeout` and `test_full_verification_completes_however_many_tokens_are_replaced`
in `tests/gateway/test_generation.py`.
