# A requester emptied its account after a fence, and the treasury paid

**Found by** reading, and reproduced by a model-run test of clients' histories. A gateway was paused during a stream. The requester transferred
the allowance that the fence had returned, and the treasury paid 8,008 for the whole stream.

**Cause.** A fence returns reservations with the rest of an allowance, although the fenced gateway may continue their requests. It then
served them to the end, whether or not it could charge.

**First fix.**

- For 10 minutes, credit that a fence has returned cannot be transferred.
- If it was spent on other requests instead, an unsent answer fails with 402, and costs nobody anything.
- A stream then ends with 402 at its next record, and the treasury paid for that record alone.

That left more than it claimed. The treasury paid the whole record if the account lacked 1 credit of it. It also paid if the credit was
only reserved at another gateway for 8 s, so a requester could cancel that request and keep its whole balance. And it never got anything back.

**Second fix.** The requester is charged for that record too. The record names what the gateway could not withdraw as `loan_credit`, which
reduces the account's deposits. Any later credit therefore repays it before it can be reserved or transferred: a returned allowance, a
refund, pay or a grant. Queries count what is still missing as a grant from the treasury, so no balance is negative. Members are paid at
once, and a conviction refunds the requester.

**Cost.** After a gateway's crash, a transfer of `all` leaves that gateway's allowance behind for 10 minutes. Ledger version 3 has one more
field in a record and in an account.

**Remainder, and why it cannot be closed.** An account that has really spent everything, and never receives credit again, never repays.

Take two runs in which a gateway reserves the account's whole balance, sends tokens and falls silent. In one it has crashed, and in the other it
is paused. The store sees the same writes in both, for as long as the pause lasts, so it must treat them alike.

- If it never returns the reservation, the first run strands the requester's credit for good.
- If it returns it after any timeout, a longer pause lets the requester spend it. When the gateway resumes, two sets of members have delivered
  work against one balance. Either one set goes unpaid for a gateway's fault, or somebody else pays.

Charging before each token is sent only moves the loss: after a crash, the requester or the treasury then pays for tokens that may not have
been sent. So the treasury carries the remainder. It never exceeds a stream's reservation, and a client cannot cause a fence.

A model-run test of the second fix showed that the loan covers more than one record interval: a stream continues while its record waits,
up to 8 s for credit that another gateway holds. That wait was kept. An honest account's returned allowance can be withdrawn only after a
checkpoint, which takes 3 to 10 s when the settler fails over, and a shorter wait would end its streams with 402.

**Third fix.** If the record still lacks its credit after 1 s, the attempt ends, and the next one starts only once the record is durable. Withholding the events
instead would have left the members' work of those 8 s unpaid. It costs such a stream a failover. On real processes, the stream continued for 1.0 s instead of 8, and the loan was 1,580 instead of 10,700.
`test_stream_computes_nothing_while_its_reservation_awaits_credit` in `tests/api/test_billing.py` shows it.

Two further designs were rejected without being built. Neither removes the remainder:

- **Pause whenever the gateway cannot know that it is unfenced.** The tokens from before the fence would still be lent. It would save at most the 20 s of a partition, but
  a gateway cannot tell that from a store outage, so every outage of 4 s would stop all streams of the co-op, and fail them over together.
- **Keep the fenced allowance unspendable for 10 minutes.** Only a longer pause would then cause a loan. But every crash would lock that credit, and an account whose reservations were
  most of its balance would get no answer from any gateway meanwhile. That breaks the promise that a fence returns allowances, and harms honest requesters at each crash to spare the treasury seconds of tokens.

A model-run review asked whether a client alone can repeat the loss. It found two ways to avoid repayment, and both were kept:

- An allowance that another gateway already holds stays spendable after a loan. A test confirms it: the treasury then carries the loan, and no more.
  The requester could equally have spent that allowance before the fenced gateway resumed.
- A limited key has its own account, so its debt never reaches its owner, who can delete the key and create another. This is from reading. Charging the
  owner would let the key's holder spend more than the limit.

Neither creates a loan. Only a record whose reservation a fence has taken borrows, so each loss needs another fence.

A later model-run test of the ledger found, by reading, that the third fix misses a withheld tool call. Its tokens are charged only once the call is sent, so its interim
records cost 0 and never wait for credit. On real processes, an account with 4,000 credit spent all of it during a fence, got the whole call, and borrowed 3,396. Tokens
queued for a slow client are not recorded either.

**Fourth fix.** When a gateway notices its fence, it renews the whole remaining reservation of every running request, instead of each record's cost when that is written. A request
whose account cannot do that ends with 402 at once, before a withheld call is sent, and a stream pauses if other gateways still hold the credit after 1 s. The first version paused for any slow renewal, but in an overload 12 of 168 gateways were fenced for their lag, and each would have recomputed all of its streams at once. This also keeps the loan independent of the 25 s between records.
Reserving only the withheld tokens' cost with each record would have missed a call that ends before its first record. The cost is that an account which could
still pay for a stream's actual output, but not for its next 512 tokens, loses that stream.

**With closes,** a paused scheduler's tokens reach no client after 2 s, and its front end charges the account within seconds of the fence. That shortens the race, and does not remove it: the returned
credit can be spent before the close, and a gateway that is both halves can still be paused for any time. Keeping the credit for closes and continuations is the second rejected design above, since the ledger
cannot tell a lost gateway's reservations from its free allowance.

A stream's own continuation [no longer takes](continuation-exceeds-key-limit.md) the credit that its close needs. A new request of the account, or a stream at another front end, still can, also past a limited key's limit.

**The conflict.** After a fence, a design can keep only two of these three. The runs above show why, since the store cannot tell a crash from a pause.

| Given up | Who pays |
|---|---|
| An account can spend its credit within seconds of a gateway's crash | Honest requesters, at every crash. Their continuations need that very credit, so streams of nearly empty accounts would end. Any finite wait still leaves a longer pause. |
| Members are paid for every delivered token | Honest members, for a gateway's fault. |
| **The treasury never lends** (chosen) | The treasury, at most one reservation per stream that is open at a fence, and only if the account has spent everything and never gets credit again. |

**Tests.** `tests/accounting/test_fenced_gateway.py`, where an expected failure shows the remainder, and
the two tests with `spent_elsewhere` in their names in `tests/api/test_billing.py`. The random schedules of
`test_open_request_schedules.py` now require every account to pay exactly. The script on real processes passes: the requester pays 8,008,
and the treasury 0.
