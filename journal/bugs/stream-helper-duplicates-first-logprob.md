# The OpenAI SDK's stream helper returned the first log probability twice

**Found by** a model-run test of clients: 6 entries for 5 tokens, with `n=2` in Python and any `n` in Node.js.

**Cause.** The SDK creates a choice from its first event, and then applies that event's log probabilities again. OpenAI's first event has none.

**Fix.** The [opening events](streamed-choices-start-out-of-order.md) carry no token.

**Cost.** None of its own.

**Test.** `test_stream_helper_gives_the_buffered_result` in `tests/api/test_choices.py`, through the SDK. The script on real processes passes.
