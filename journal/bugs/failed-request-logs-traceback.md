# A gateway logs `InvalidStateError` for a request that it has failed

**Found by** a model-run test of clients' histories, once in three loads with faults. Every other check of that history held.

**Cause.** `Engine._fail_requests` sets the result of the future that `asyncio.shield` returned. If the generation ends in the same iteration of the
event loop, `shield` sets it again. This is inferred from the traceback, and the test gives the same one.

**Fix.** The waiter is a future of its own, which the generation's end sets only if it has no result yet.

**Test.** `test_request_that_ends_as_it_is_failed_logs_no_traceback` in `tests/api/test_unsent_answers.py`.
