# An answer was sent after a conviction that arrived during its commit

**Fixed.**

**Found by** a model-run test of clients' histories. A gateway was cut off from the store while a finished answer waited for its record. It learned of a member's
conviction, and 5 s later sent that member's wrong tokens with status 200.

**Cause.** The last test for a conviction preceded the commit. A streamed tool call with `logprobs` or token IDs also waited for its record.

**Fix.** The test is repeated after the commit. The choice then fails, which reverses its provisional charge. Every streamed call is now sent before its record.

The first version answered 503, which failed the promise check's availability rule: 1 of 5,300 requests, with no fault of its gateway. The gateway now repeats a
non-streamed request with one choice, once, under a new ID.

The repeat reversed the charge of every answer that was committing at an ordinary conviction. Six tests of cheating strategies then failed, because the requester's `spent_credit` exceeded its
responses. So for a time the test was repeated only after a commit of 2 s or more, and an answer could follow a conviction by that long.

That exception was meant to pay the answer's honest members. But a conviction already discards every non-streamed answer that is still running, unpaid, and a commit adds only 0.1 s to that interval.
The tests' measure was wrong too: a reversed charge appears in both `spent_credit` and `refunded_credit`. They now compare the difference with what the responses owe after the convictions.
The front end makes the last test, for all choices together, after the response is encoded.

**Cost.** No member is paid for the first answer. The client gets 503 if its credit cannot cover both charges until the first is reversed. Among several choices, that one fails.

**Tests.** `test_answer_whose_member_is_convicted_during_its_commit_is_neither_sent_nor_charged` and its neighbour in `tests/api/test_billing.py`, and
`test_answer_is_not_sent_after_a_conviction_that_only_the_front_end_knows`.
