# `shardex chat` omitted the fee

**Found by** the model-run test of the API's clients. With `--verification full` it printed 88 credit for a request that
cost 352.

**Cause.** It summed only the jobs.

**Fix.** It adds `fee`.

**Cost.** None.

**Test.** `test_chat_keeps_history_and_is_charged` in `tests/e2e/test_http_api.py` compares the printed cost with the
balance, now also under full verification. The reproduction on separate processes now passes.
