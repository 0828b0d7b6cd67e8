# A stopping gateway gave away a forwarded stream's buffered tokens

**Found by** a model-run test of recent fixes. A client paused a forwarded stream, the serving gateway got SIGTERM, and the client read on.
It received 1,500 tokens and paid for 182.

**Cause.** [Unreported tokens had become free](unreported-forwarded-tokens-are-charged.md), which is safe only after the forwarding gateway's lease
of 15 s. A stopping gateway wrote its last records 1 s after its drain, while that lease was valid. The lease was also checked only when events
were queued, so up to 8 KiB that waited for a slow client could be sent after it.

**Fix.** The stopping gateway sends `EndDeliveryLeases` before it waits for the last reports. The forwarding gateway checks the lease
just before each write, drops the remaining tokens, and ends the stream with an error.

**Rejected.** Charging for the unreported tokens: the client may never read them. Waiting for the lease to expire: reports renew it, and
refusing them would add 15 s to a stop.

**Cost.** A new message. As on a stream that is not forwarded, members are not paid for the dropped tokens.

**Second fix.** If the message was lost, buffered tokens were still relayed unpaid until the lease expired, and a restarted gateway renewed that lease.
The message is gone. A stream now pauses 2 s after its last acknowledged report, and a stopping gateway waits 2.5 s for unreported tokens, so nothing is relayed after
its last record. A report's reply names the deliveries that a stopping or restarted gateway no longer charges for.

It costs a report every 0.5 s instead of every 5 s for an idle stream, 1.5 s more for a stop with a slow forwarded client, and a pause while the reports' connection is down.
An expected failure showed it.

**Third fix.** If that connection failed for good, or the serving gateway [crashed](gateway-crash-mid-stream.md), what was relayed in the next 2 s was unpaid.
The front end's gateway now pays for it with a [close](../closes.md). `test_every_written_token_is_paid_if_its_acknowledgement_is_lost` was its expected failure.

**Tests.** `test_tokens_that_are_written_after_their_scheduler_stops_are_paid` and `test_queued_tokens_that_the_client_does_not_read_are_dropped_with_the_connection` in
`tests/api/test_lost_links.py`. On real processes, the client received and paid for 217 tokens.
