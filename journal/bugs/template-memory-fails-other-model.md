# One template's memory failed another model's chats

**Found by** the model-run test of the API's clients. After a template filled its memory with a reference cycle, another
model's chats got 400.

**Cause.** All models shared the template workers, and a worker was reused after a `MemoryError`.

**Fix.** Each tokenizer has its own workers. A worker ends at its memory limit, and the call is repeated once in a new
worker, so only a call that exceeds the limit by itself fails.

**Cost.** A call that exceeds the memory limit runs twice.

**Test.** `test_memory_that_an_earlier_call_kept_fails_no_call` in `tests/model/test_worker_pool.py`. The reproduction
on separate processes now passes.
