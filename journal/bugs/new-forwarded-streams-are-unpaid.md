# Each new forwarded stream was unpaid while reports were lost

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_new_stream_writes_no_token_while_the_scheduler_hears_nothing`.

**Found by** a model-run test of clients' histories. With only the reports' connection cut off, 22 of 22 new streams delivered their tokens,
and nobody was paid.

**Cause.** A new stream began with a full lease, so it had [2 s of its own](stopped-gateway-leaves-forwarded-tokens-unpaid.md) until the
connection timed out.

**Fix.** A stream begins paused, and its first report is sent beside its request.

**Cost.** A forwarded stream's first token waits for that report's reply: by the code's intervals, up to 40 ms and two round trips after the request. On such a
connection, the stream fails after 13 s without a token, and its members' work is unpaid.

**Test.** `test_new_stream_relays_no_token_before_a_report_is_acknowledged` in `tests/api/test_unsent_answers.py`. The script on real
processes passes.
