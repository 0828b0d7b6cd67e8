# A stream ran at two schedulers, and both were paid for one position

**Found by** the history of the [first run at full size](../faults-at-scale.md#the-histories): one of 1,287,411 requests was charged 6,720 instead of 6,715.

**Evidence.** The client had all 172 tokens, and the jobs in its last event added up to the right price. So another record paid for exactly one position, which only a continuation can do: any other first token pays for the prompt.
The request arrived about 2 s before many gateways stalled together, probably to [collect garbage](../leader-change.md). Hundreds of young streams changed their front end in those seconds, and this one did so once. The history keeps sums and not records, so it cannot show which path below it took.

**Cause.** Front end A gave up its silent scheduler S, opened a continuation at T, and stalled. The client moved to B with an event ID that named only S. When A woke, it wrote T's first token before it read the client's close.
That is harmless if B has attached at T. It had not in three cases:

- S still had the running stream, because A's close had not arrived. B then asked no other scheduler.
- S had the ended part, and T did not answer in time. B opened a second continuation.
- B attached at T before its first token. A took the resulting `FenceStream` for a refusal, and opened another continuation. The first version of the test found this one.

The test for a fresh TCP acknowledgement, which was added after that run, prevented none of them: the client is still there when A opens the continuation.

| Option | Why it lost, or won |
|---|---|
| Poll the client's socket before each write | It covers a stall, and not a partition. |
| A tells S where the stream continues | S is the one that A does not reach. |
| **A tells the client, and waits for the TCP acknowledgement** | Only the client can cause a second front end, so it always carries the name. Each try costs a round trip to the client. |

**Fix.** Before each try, A sends an event ID with T's name. B asks T too, and uses S's hold only if T answers that it has none. While T is silent, B answers 503. A fence ends A's response.
A client that forges its ID can still have two continuations, and then pays for both, whose tokens it was sent.

**Test.** `test_stream_does_not_run_at_two_schedulers_whose_tokens_would_both_be_paid` in `tests/api/test_interrupted_holds.py`. Before the fix, each front end wrote the second token from a scheduler of its own.

**Superseded.** A client that had not read the announcement [still paid twice](resumed-stream-is-paid-twice.md). The [ownership rule](../ownership.md) replaced it.
