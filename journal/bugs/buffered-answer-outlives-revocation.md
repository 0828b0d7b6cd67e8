# A paused gateway sent a revoked model's finished answer

**Found by** a model-run test of clients' histories. A forwarding gateway resumed 35 s after a revocation, and sent a whole non-streamed
answer with status 200.

**Cause.** [The earlier fix](forwarded-stream-outlives-revocation.md) covered only streams of tokens. The serving gateway had the same
gap: no abort reaches an answer whose record has been sent to the store.

**Fix.** Both gateways require trust in the manifest just before they count a buffered answer as sent. Otherwise the client gets the error,
and the provisional charge is reversed.

**Cost.** A finished answer is also lost, and its members are unpaid, if the gateway's trust lease has expired.

**Test.** `test_answer_of_an_untrusted_model_is_neither_sent_nor_charged` in `tests/api/test_unsent_answers.py`. The script on real
processes passes.
