# A gateway that stopped during a store stall closed its connections without an error

**Found by** a model-run test of clients' histories: a truncated stream, and a request with no status line.

**Cause.** The stop aborted each generation, but its handler still waited for the final record, until the server closed the connection.

**Fix.** Half a second after the abort, the gateway answers the remaining requests with the error. Their records are still written if the
store returns, and a buffered answer's is reversed. It has no cost.

**Test.** The `stop` cases of `test_record_that_is_applied_late_is_reversed_unless_output_was_sent` in `tests/api/test_billing.py`. The
script on real processes passes.
