# A streamed tool call was sent after a conviction during its validation

**Found by** reading, in a model-run test of clients, and reproduced with a real server and ledger and scripted members.

**Cause.** The last test for a conviction preceded the validation against a strict schema, which waits for a worker process.

**Fix.** The sink repeats the test immediately before it sends or queues the call. The gateway then computes the member's tokens again, as after an earlier conviction.
A call whose `logprobs` or token IDs were sent fails.

**Cost.** One failover and a second validation, only after such a conviction.

**Remainder.** A call that is queued for a slow client is not tested again, like any other queued event.

**Test.** `tests/api/test_convicted_calls.py`. It was not run with members as processes.
