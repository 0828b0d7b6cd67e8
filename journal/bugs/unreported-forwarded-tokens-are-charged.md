# A forwarded stream paid for tokens that its gateway never reported

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_tokens_that_never_arrive_cost_nothing`.

**Found by** a model-run test of clients' histories. After a partition between two gateways, streams paid for 112 and 53 tokens that never
arrived. With a forwarding gateway that was paused and then killed, a client received 64 tokens and paid for 684.

**Cause.** After 20 s without a report, the serving gateway counted every written token as sent.

**Fix.** It ends the stream with an error, and charges only for reported tokens. Alone, that would let a paused gateway resume and deliver
its buffered tokens unpaid. So the forwarding gateway relays only under a lease of 15 s, which each acknowledged report renews.

**Rejected.** Letting the treasury pay, as for a buffered answer. A slow reader keeps up to 2,048 tokens per choice unreported, so a coalition's
streams would earn that at each gateway's failure.

**Cost.** A forwarded stream fails if its reports stop for 10 to 15 s. Members are not paid for tokens that were delivered after the last report,
which is normally 20 ms old: 1 of 59 in the run below. If only the reports' connection fails, it was up to 15 s, and is [now 2 s](stopped-gateway-leaves-forwarded-tokens-unpaid.md). As with
[a serving gateway's crash](gateway-crash-mid-stream.md), nobody is left who knows of those tokens.

**Tests.** `test_forwarded_tokens_that_are_never_reported_cost_nothing` and the two after it in `tests/api/test_billing.py`. On real processes, after a
pause of 25 s, a killed gateway's client paid for 58 of 59 delivered tokens, and a resumed one's for 69 of 69. The partition was not repeated.
