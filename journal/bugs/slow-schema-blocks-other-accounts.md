# A slow schema blocked every account's chats

**Found by** the model-run test of the API's clients. The SDK timed out and retried a schema with 9,000 optional
properties. Other accounts' chats waited up to 29 s.

**Cause.** A disconnect released the account's lock while its thread still compiled, the two threads served all chats,
and compilation had no limit.

**Fix.** A `WorkerPool` has one queue per account. An account occupies one worker until that worker has replied, also
after a cancellation, and accounts take turns of 20 ms or one call. Schemas have their own pool, so they never delay a
prompt, and 2 s of CPU time each.

**Cost.** An account's masks wait for its own compilations. Four accounts with slow schemas can delay other schemas of
that vocabulary by 2 s per turn, or 6 s with slow masks.

**Test.** `test_cancelled_calls_of_one_account_occupy_one_worker` and `test_accounts_take_turns` in
`tests/model/test_worker_pool.py`; `test_slow_schema_gets_400` in `tests/api/test_isolation.py`. The reproduction on
separate processes now passes.
