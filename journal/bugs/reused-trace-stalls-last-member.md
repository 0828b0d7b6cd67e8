# The trace of a reused prefix made an honest last member stall

Found by a model-run review of [the new rows](../expert-routing.md#naming-the-experts). A prompt of 8,000 cached tokens, with 964 bytes of choices each, was extended by 8. The last member's uplink carried 4.4 Mbit/s,
and timeouts allow for 4. All 8 attempts failed as stalled, and the request got 503 after 81 s.

**Cause.** The last edge's trace covers every position, but a step's timeout counted only the bytes of the new ones. Each retry queued another trace behind the earlier ones.

**Fix.** The first token's timeout grows with the part of the trace that has arrived, plus one frame. So a member that sends nothing gains about 2 s.

**Cost.** The answer now arrives without a failover, but after 14.9 s; de4456cf's smaller trace took 0.1 s. [A later fix](reused-trace-delays-first-token.md) avoids most of that upload.

**Test.** `test_trace_of_a_reused_prefix_may_take_as_long_as_on_the_slowest_link` in `tests/gateway/test_watchdog.py`.
