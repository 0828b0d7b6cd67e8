# An answer was sent after a conviction that arrived during its commit

**Found by** a model-run test of clients' histories. A gateway was cut off from the store while a finished answer waited for its record. It learned of a member's
conviction, and 5 s later sent that member's wrong tokens with status 200.

**Cause.** The last test for a conviction preceded the commit. A streamed tool call with `logprobs` or token IDs also waited for its record.

**Fix.** The test is repeated after the commit. The choice then fails, which reverses its provisional charge. Every streamed call is now sent before its record.

The first version answered 503, which failed the promise check's availability rule: 1 of 5,300 requests, with no fault of its gateway. The gateway now repeats a
non-streamed request with one choice, once, under a new ID.

The repeat still reversed the charge of every answer that was committing at an ordinary conviction. Its honest members went unpaid, and six tests of cheating strategies failed, because
the requester's `spent_credit` exceeded its responses. The test is now repeated only after a commit of 2 s or more.

**Cost.** No member is paid for the first answer. The client gets 503 if its credit cannot cover both charges until the first is reversed. Among several choices, that one fails.

**Remainder.** An answer can follow a conviction by up to 2 s, and normally by 0.1 s. It is then tainted, and the member's share is refunded, as for an answer that preceded the conviction. A choice is not tested again while the response is encoded, or while another choice of it commits. All choices of a non-streamed response start their commits together.

It stays, because repeating every such answer would leave its honest members unpaid at each ordinary conviction. Paying them too would need the treasury to fund the repeat, and a response
whose jobs are not those that computed it.

**Tests.** `test_answer_whose_member_is_convicted_during_its_commit_is_neither_sent_nor_charged` and its two neighbours in `tests/api/test_billing.py`. The script on real processes passes.
`test_answer_is_not_sent_after_a_conviction_during_a_short_commit` is the remainder's expected failure.
