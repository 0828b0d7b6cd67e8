# A slow client got, and paid for, a revoked model's tokens

**Found by** a model-run test of clients' histories. A client stopped reading a stream, and read on 40 s after the model's revocation. The gateway sent and charged
about 1,000 more tokens from its queue.

**Cause.** A revocation or a lost lease ended only running attempts. A request whose tokens waited for its client, or for its other choices, had none.

**Fix.** Both now abort every request of the model, as a stopping gateway does: queued tokens are dropped, and only sent ones are charged.

**Cost.** The members are not paid for the dropped tokens. A finished answer whose record is still queued also fails, at no charge, if the lease ends meanwhile.

**Test.** `test_queued_tokens_of_an_untrusted_model_are_neither_sent_nor_charged` in `tests/api/test_billing.py`. The script on real processes passes.
