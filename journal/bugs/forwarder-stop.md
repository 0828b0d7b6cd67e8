# A stopping gateway cut off the requests that it forwarded

**Superseded** by [token messages](../token-messages.md), which replaced forwarding. The scenario is now in
`test_stopping_front_end_ends_its_requests_with_an_error`.

**Found by** a model-run test of clients' histories: a truncated stream, and a request with no status line.

**Cause.** The end of the drain aborted only the engine's requests. The server then closed the others' connections.

**Fix.** It aborts forwarded requests too, with the same error. The gateway then sends its last delivery reports, which delays its exit by at most 1 s.

**Test.** `test_stopping_forwarder_ends_its_requests_with_an_error` in `tests/api/test_forwarding.py`. The script on real processes passes.
