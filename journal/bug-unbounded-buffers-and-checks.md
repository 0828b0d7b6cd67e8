# Some buffers exceed the memory limit, and some checks stay open without bound

**Partly open.**

**Found by** a model-run review of the journal.

**Fixed: unread relayed steps.** Each connection could hold 256 MiB that its peer did not read, with no limit on their number. Backlogs above 1 MiB to
untrusted peers now share 1 GiB. Beyond that, the connection with the largest closes, and its requests fail over.

**Cost.** The largest backlog may be an honest member's slow link. It then loses its running jobs and reconnects, as it already did at 256 MiB.
The limit does not follow `max_memory_bytes`.

**Test.** `test_backlogs_to_all_untrusted_peers_share_one_limit` in `tests/transport/test_priorities.py`, on simulated links.

**Open.** These were read in the code or the earlier entries, and only the first was reproduced. No fix was written.

What | Why the simple fix is wrong
---|---
A replica loads one block even above `max_memory_bytes`, and a gateway holds one check per model likewise. | Refusing leaves that block unchecked for ever, and its credit pending. The judge would have to load one layer at a time, for each of 33 runs.
A screener's output, a span's output with experts, an inherited input and final states are whole in a gateway's memory. | Each is bounded by the context length. Their readers would have to work on files.
A check waits while its replicas are down, its cell's members are all unreachable, or a neighbour sends its edge at 32 KiB/s. | A deadline must end in paying an unchecked job, or in blaming a member that may only be slow.

The slow growth of etcd's and the services' memory was not measured again.

`test_block_above_the_memory_limit_is_not_loaded_whole` in `tests/replica/test_block_pool.py` is an expected failure.
