# A requester emptied its account after a fence, and the treasury paid

**Found by** reading, and reproduced by a model-run test of clients' histories. A gateway was paused during a stream. The requester transferred
the allowance that the fence had returned, and the treasury paid 8,008 for the whole stream.

**Cause.** A fence returns reservations with the rest of an allowance, although the fenced gateway may continue their requests. It then
served them to the end, whether or not it could charge.

**Fix.**

- For 10 minutes, credit that a fence has returned cannot be transferred.
- If it was spent on other requests instead, an unsent answer fails with 402, and costs nobody anything.
- A stream then ends with 402 at its next record, and the treasury pays for that record alone.

**Cost.** After a gateway's crash, a transfer of `all` leaves that gateway's allowance behind for 10 minutes.

**Remainder, and why.** The tokens of that one record are delivered, so their members must be paid. A silent gateway cannot be told from a dead
one, whose allowance must return within 4 s, or a client with a small balance could not retry elsewhere. So either the account is
overdrawn or the treasury pays. A debt would look better, but an abandoned account never repays it, and `check-ledger` would lose its rule that no
account is overdrawn. A requester cannot cause a fence, and must spend its whole balance on real work during one.

**Tests.** `tests/accounting/test_fenced_gateway.py`, where an expected failure shows the remainder, and
`test_stream_whose_credit_was_spent_elsewhere_ends_at_its_next_record` in
`tests/api/test_billing.py`. The script on real processes passes: the requester pays 8,008, and the treasury 0.
