# With `logprobs`, a tool call kept a convicted member's tokens

**Found by** a model-run test of recent fixes. A streamed call with a cheater's arguments arrived 10 to 18 s after the conviction, without an error.

**Cause.** [Unreleased tokens are computed again](buffered-answer-after-conviction.md). With `logprobs` or `return_token_ids`, each token of a call
has an event at once, so it counted as released, although the call itself was still withheld.

**Fix.** Such tokens count as unreleased. They cannot be replaced, because the client has their IDs or log probabilities, so the choice ends with
an error and its call is never sent.

**Rejected.** Withholding those events until the call is complete. It would allow a recomputation, but stop the stream of every such request for the length of its call.

**Cost.** The client must repeat the request. It pays for the tokens that it was sent, less the convicted member's share.

**Test.** `test_tool_call_whose_token_ids_were_sent_fails_after_a_conviction` in `tests/api/test_billing.py`. The script on real processes passes.
