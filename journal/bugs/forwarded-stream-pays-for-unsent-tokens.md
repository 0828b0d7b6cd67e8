# A stream paid for tokens that never reached its client

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_client_that_disconnects_does_not_pay_for_queued_tokens`.

**Found by** reading, when charging by sent tokens was introduced; see `sent-tokens.md`.

**Cause.** There were two. A forwarding gateway counted as the client, although it and its sockets buffer whole answers. And the events of a tool
call counted as sent, although they are empty until the call is complete.

**Fix.** The forwarding gateway now writes through the same `EventStream` as the serving one, and reports the bytes that the client's socket
has accepted. The serving gateway counts a token when its report arrives, and the final record waits for the last report.

The tokens of a tool call count when the call's event is written, which now precedes the final record.

**Rejected.** A provisional charge for the call. Its reversal would refund the screen fee of the text before it, which timed disconnects could farm.

**Cost.** The last event of a forwarded stream waits for one report: up to 20 ms and a round trip. Members are not paid for an unfinished call.
For reports that stop, see [the later fix](unreported-forwarded-tokens-are-charged.md).

**Remainder.** The client's own socket, and any proxy, still count as the client: a server cannot see beyond them.

**Tests.** In `tests/api/test_billing.py`: the forwarded cases of `test_client_that_disconnects_does_not_pay_for_queued_tokens` and
`test_slow_client_gets_and_pays_for_every_token_and_holds_no_capacity`, and `test_streamed_tool_call_is_charged_only_once_it_is_sent`.
