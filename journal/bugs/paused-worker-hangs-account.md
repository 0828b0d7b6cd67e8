# A stopped worker process hung an account's requests

**Found by** a model-run test of the fixes to answers. After SIGSTOP of one tokenizer worker, that account's text requests got no response
in 100 s.

**Cause.** A worker's limits count only CPU time.

**Fix.** Each call also has a timeout of ten times its CPU limit, and at least 30 s. It then gets 503, and the pool's processes are killed
and started again.

**Cost.** A timer per call.

**Test.** `test_stopped_worker_times_out_and_is_replaced` in `tests/model/test_worker_pool.py`. The script on real processes passes.
