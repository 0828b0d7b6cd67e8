# A stopping gateway did not close its ledger log

**Found by** a model-run check of a history under faults. With the store stalled for 18 s, 2,535 of 3,295 delivered tokens were never paid
or checked. With a request that waited for a route, the process never ended (stopping-gateway-never-exits).

**Cause.** Before Python 3.11.3, which Debian 12 lacks, `asyncio.timeout` in an already cancelled task raises CancelledError instead of
TimeoutError. The drain's timeout therefore skipped the closing of the log, as did the API's wait for delivery reports.

**Fix.** Both run in a task of their own (`run_cleanup`). A search of every `await` in a `finally`, cancellation handler or exit callback
found no other such timeout that matters. That alone still lost the tokens: a final record waits for the commit of the interim one, and the
writer was closed after 5 s. The gateway now waits 20 s for the records, and then 5 s for checks.

**Cost.** With the store down, a stop takes up to 15 s longer.

**Test.** `test_cancelled_gateway_waits_for_its_records_and_closes_its_log` in `tests/gateway/test_service.py`. Both scripts on real
processes pass.
