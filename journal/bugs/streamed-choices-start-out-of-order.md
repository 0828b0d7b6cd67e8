# The OpenAI SDK's stream helper raised IndexError for `n` of 3 or more

**Found by** a model-run test of clients, in 6 of 12 streams with `n=4`.

**Cause.** A choice first appeared with its first token, and choices run on different routes. The SDK appends each new choice to a list, and
then indexes that list.

**Fix.** A chat stream begins with one event per choice, in order, that has only the role, as in vLLM. They are added to the first bytes that are
sent, not the first that are encoded: with full verification, a later choice can be sent first.

**Cost.** One more event per choice. They leave with the first token, so an early failure is still an HTTP error.

**Test.** `test_stream_helper_gives_the_buffered_result` in `tests/api/test_choices.py`, through the SDK. The script on real processes passes.
