# Tokens that replicas add after the members' last attempt were free

**Found by** a model-run test of [the fix for tied experts](full-verification-fails-on-tied-experts.md), which caused it. A request was
charged 80 credit instead of 112. The treasury forwent at most 16 positions per request, and no member was underpaid.

**Cause.** `price_attempts` pays only positions that an attempt computed, and the fee is a multiple of that pay. If the members' discarded
output met a stop token first, the added tokens lie past every attempt.

**Fix.** The fee includes the whole price of the delivered positions past the last attempt.

**Cost.** Such a request's fee exceeds three times its jobs' credit.

**Test.** `test_fully_verified_answer_costs_the_same_whoever_computed_its_last_tokens` in `tests/gateway/test_pricing.py`.
