# Full verification failed on tied experts

**Found by** a model-run test of the API's clients. With equal router rows, drift decides every tie. A request for
1,000 tokens got 503 `verification_failed` after about 10 minutes.

**Cause.** Each replaced token cost one attempt, which generated all remaining tokens, and a request has 500 attempts.

**Fix.** After four mismatches, the output must grow by 16 confirmed tokens per mismatch. Replicas add those that are
missing, so a request needs at most 133 attempts. Confirmed tokens are not selected again.

**Cost.** One replay of the whole sequence per added token, because replicas cannot decode from a cache. So such a
request remains slow, and on a large model impractical. Mismatches that are rarer than 1 in 16 cost what they did.
At first, [some added tokens were free](replica-tokens-are-not-charged.md).

**Test.** `test_full_verification_completes_however_many_tokens_are_replaced` in `tests/gateway/test_generation.py`.
The reproduction now gets 200, after 123 s and 67 attempts.
