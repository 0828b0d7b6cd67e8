# Some buffers exceed the memory limit, and some checks stay open without bound

**Found by** a model-run review of the journal.

**Fixed: unread relayed steps.** Each connection could hold 256 MiB that its peer did not read, with no limit on their number. Backlogs above 1 MiB to
untrusted peers now share 1 GiB. Beyond that, the connection with the largest closes, and its requests fail over.

**Cost.** The largest backlog may be an honest member's slow link. It then loses its running jobs and reconnects, as it already did at 256 MiB.
The limit does not follow `max_memory_bytes`.

**Test.** `test_backlogs_to_all_untrusted_peers_share_one_limit` in `tests/transport/test_priorities.py`, on simulated links.

**Fixed: a replica's check of any size.** A requester chose a check's working memory, and a publisher its block. Replicas now report their limit, and a gateway
refuses a request whose check would fit on no holder of some block. It sends other checks to the holders that fit. A replica refuses the admission probe of a block that
it cannot hold. Refusing at the replica would have left a check open for ever, and with it a member's window full.

| `max_memory_bytes` of 480 MiB, hidden size 640 | Replica's peak |
|---|---|
| 30,000 prompt tokens, without the refusal | 700 MiB |
| 16,000 tokens | 400, before any charge |
| 3,300 tokens, near the longest that is admitted, with four cheating members | 297 MiB |

**Cost.** The estimate is that of a conviction, so prompts whose passing check would have fitted are refused too: 8,000 tokens peaked at 337 MiB. A replica of
`up` has a quarter of the machine or less, which would have refused models that it serves today. So `up` sets `max_check_memory_bytes`, unless it is given a limit.

**Fixed: a gateway's check of any size.** A screener's output, a span's output with experts, an inherited input and a span's final states were whole in memory, for one
check per model at any limit. They are now on disk or read in tiles, so that check holds a few parts of 2 MiB. `RunScreen` is answered with one byte string for that.
Full verification still holds its final states, for at most 2,048 tokens per slot.

**Tests.** `tests/gateway/test_replica_status.py`, `test_large_screen_goes_to_disk` and `test_span_never_loads_a_whole_edge`.

**Fixed: a check that was already open.** A replica ran it whole at any limit, if the limit had been lowered, a larger holder was lost, or the gateway had not heard the limit yet.
It now reads such a block one layer at a time, in the reference implementation, and keeps only the embedding and the output head. Each layer's chunks are hashed whenever they are read.

We had expected that to be the whole fix. But working memory grows with the positions, and exceeds the weights of a long job. So a replica refuses a check that does not fit even
then, and its gateway repeats the call. That stops one member's work until a larger holder returns or the limit is raised. Running it could get the replica killed, for all members, at each retry.

| Option | Why not |
|---|---|
| Excuse the check | It would pay an unchecked job. |
| Map the weights from a file | The bytes that run would no longer be those that were hashed. |
| Admit only requests whose check fits on every holder | One small replica would limit every model's context. |

**Fixed: a large check beside a full queue.** A check that needed over three quarters of the limit could meet a queue that took the last quarter. A check now counts the queued tensors before
it starts, and is streamed or refused if they leave too little. While it runs, the queue and the transfers get only the rest.

**Tests.** `tests/replica/test_streamed_blocks.py`, and the last two in `tests/replica/test_judge_queue.py`.

**Left by design.** A check waits while its replicas are down, its members are unreachable, or a neighbour sends its edge at 32 KiB/s. A deadline must end in paying an unchecked job, or in
blaming a member that may only be slow. The windows bound the number of such checks. The slow growth of etcd's and the services' memory was not measured again.
