# Reserving in steps

## Problem

A request reserved memory, spool space and credit for all of `max_tokens`. Coding agents send 32,000 with every request, and most of their answers have a few hundred tokens.
With Llama 3.3 70B's KV shape, a block of 20 layers reserved 2.5 GiB for each, so 16 GiB ran six. A member with less free memory answered 400.

## Decision

The scheduler reserves the prompt and 512 tokens, and 512 more whenever those are used. `running/growth.py` has the rules.

An attempt already compared its position with the ticket's last one after each token. That comparison is now with the reserved position, so the token path has no
new work. A step costs one request to each member, for which the stream waits. About one `full` request in 20 has more than 512 output tokens.

| Option | Why not |
|---|---|
| Members grow a job by themselves, as its steps arrive | It needs no message. But the previous member sends those steps, so it could make its neighbour reserve and compute a whole context that nobody has funded, and evict other jobs. |
| End an attempt at each step, and resume it from the retained caches | It needs no new state. But each step would copy the job's edges and write more receipts, and a model that retains no caches would compute its prompt again. |
| Preempt the job that cannot grow, at once | A long prompt on a large model takes longer to compute again than most neighbours take to end. |
| Keep a share of memory free for growth | It only postpones the case in which all jobs grow. |
| Ask the members whether they have room, repeatedly | A member has one scheduler, which knows its reservations. A refusal that those do not explain is an ordinary failure, so no member can pause a stream. |
| Steps that double | A stream of 16,000 tokens would reserve 16,000 more. |

A paused stream keeps its cache. It moves once it has waited as long as computing its positions again would take, so it never spends more than twice
what the better choice would have cost. If all jobs of a member are paused, none will end, so the shortest is preempted: it is the cheapest to compute again.

Credit is reserved in whole steps. An answer ends with `length` at the first step that its account cannot pay for, which may leave the price of up to 511 tokens unspent.
Smaller last steps would each need a read of the store.

The audit window is unchanged. It counts jobs, and a job is still at most a context long. A preempted job ends, and is drawn like any other.

## Limits

- A response that is not streamed cannot move to another scheduler. It starts at one that can hold all of `max_tokens`, if there is one, and otherwise ends at its own scheduler's limit.
- While a preempted stream waits for room, its scheduler refuses the model's new requests, which go to other partitions.
- The scheduler does not know how much of a spool holds the evidence of ended jobs, or how full its disk is. A member that is full for those reasons fails the job over,
  and eight such failures in a row, about a minute, fail the request.

## Tests

`tests/e2e/test_generous_limits.py` runs sixteen chats with `max_tokens` 32,000 at once on that KV shape, three streams on a chain that can complete only one at a time, and an account that runs out.
`tests/gateway/test_growth.py` runs seeded mixes of streams on small members.
