# The chain protocol

**Partly superseded** by [protocol-2](protocol-2.md), partly superseded by [frames](frames.md).

## Tickets ride with the first step

Sending each member its ticket costs 6 more wake-ups per request, and a signed ticket 6 verifications of about 90 µs. A
keyed hash under a session key costs a few µs and needs no message. It can be replayed by the upstream member, so each
ticket has a sequence number per member.

Receipts ride with the last step for the same reason. A downstream member can corrupt them, so a bad one blames nobody:
the gateway asks its signer directly.

## Aborted jobs sign a prefix

When a chain breaks, members have computed different numbers of positions, and their digests would all disagree. The
gateway names the number that passed through the whole chain, and everyone signs that prefix. Each position of each block
is paid once, so a failover costs the requester nothing; a replacement member rebuilds its cache unpaid unless the failed
member left no receipt.

## Custody marks

We assumed that a token at the right position from the right member had passed through the chain. The independent check
showed otherwise: a last member sent all tokens at once, 194 of 194 jobs returned garbage, it was never convicted, and its
honest neighbours were supervised for having no tensors.

| Option | Stops | Cost |
|---|---|---|
| Require earlier relayed edges to be complete | only relayed edges | none |
| A nonce per step, copied along | one liar, but not a first and last member together | 8 bytes |
| Each member XORs in a secret mark | any set that bypasses an honest member | 8 bytes; the marks extend the ticket's hash |

We built the third and believed it sufficient. Two colluders can exchange their marks and bypass their own relayed edge
(231 of 231 jobs, never convicted), so the first is needed as well.

## Who sent a hostile tensor

We blamed the member whose output was out of range. A member can send a tensor just inside the range, which pushes its
honest successor over it: half of all requests failed and the attacker had no job to check. The gateway now checks every
relayed block before the bad edge, and stops keeping the same members after three failures.

## Slow members

The step timeout allows for the jobs that share a member. Using it to find slow members failed, because jobs accumulate at
a slow member and extend its allowance: one member of 12 that held steps for 1.5 s got 42% of requests refused. The first
threshold now allows one token per other job; the 90th percentile fell from 6 s to 0.07 s.
