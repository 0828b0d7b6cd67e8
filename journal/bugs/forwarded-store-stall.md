# A forwarded request was charged for a 503

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_answer_that_is_lost_between_the_gateways_costs_nothing` and `test_answer_that_is_never_closed_is_orphaned`.
The header that a client could imitate is gone, and its test with it.

**Found by** a model-run test of clients' histories. During a store stall, the serving gateway lost its lease, and the forwarding gateway
closed the connection and answered 503. The record was applied late, and the client paid 412.

**Cause.** The serving gateway saw a disconnect, which it never refunded. More generally, it took the forwarding gateway for the client, so
an answer that was lost between the two was paid too.

**Fix.** The charge is provisional; see `disconnect-during-commit.md`. For a forwarded request, the result comes from the forwarding
gateway, which reports over the nodes' own connection how many bytes it has passed on. If it reports nothing for 20 s, the treasury pays.

**Rejected.** Reports over HTTP: a stopping gateway has closed its listener, so the treasury would pay for every forwarded answer of its
last 9 s. Trusting the header without a signature: a client could send it, never report, and never pay.

**Cost.** A new message, a connection from each gateway to each gateway of another cell, and one signature per forwarded request.
Without that connection, [nothing is forwarded](forwarder-charges-for-dropped-answer.md).

**Tests.** In `tests/api/test_billing.py`: `test_answer_that_is_lost_between_the_gateways_costs_nothing`,
`test_answer_whose_forwarder_never_reports_is_orphaned` and `test_client_that_imitates_a_forwarder_pays`. The script on real processes passes.
