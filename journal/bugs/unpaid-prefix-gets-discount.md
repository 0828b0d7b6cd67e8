# An abandoned request made its prompt cost a tenth

**Found by** a model-run test of the ledger. A prompt of 2,000 tokens cost 932 instead of 8,076.

**Cause.** A prefix was indexed when its attempt ended, before anybody knew whether it would be paid.

**Fix.** It is indexed after the final record, or after a buffered answer was sent, and only up to the paid position. The choices of an answer that is neither streamed nor held are charged all or none, so they still share an unpaid prefix.

**Cost.** The choices of a held, non-streamed batch each compute their prompt and pay for it, as streamed ones do. A forged event ID could otherwise omit the one that pays.

**Test.** `test_prefix_is_indexed_only_once_it_is_paid` in `tests/api/test_ownership.py`.
