# A gateway logs `InvalidStateError` for a request that it has failed (open)

**Found by** a model-run test of clients' histories, once in three loads with faults. Every other check of that history held.

**Cause.** `Engine._fail_requests` sets the result of the future that `asyncio.shield` returned. If the generation ends in the same iteration of the
event loop, `shield` sets it again. This is inferred from the traceback, and the test gives the same one.

**No fix was attempted.** The waiter needs a future of its own.

**Test.** The expected failure `test_request_that_ends_as_it_is_failed_logs_no_traceback` in `tests/api/test_unsent_answers.py`.
