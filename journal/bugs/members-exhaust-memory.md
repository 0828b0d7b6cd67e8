# A few members' incomplete messages exhausted a gateway's memory

**Found by** a model-run test of recovery after faults. Ten members took a gateway with a limit of 512 MiB from 125 to 732 MiB.

**Cause.** The limit of 64 MiB applied to each peer, and none to their sum.

**Fix.** All untrusted peers share 32 MiB. Beyond that, the largest message moves to an unlinked file. Only at 1 GiB or 256 files, or if the disk fails, does a connection close: the one whose message has the largest size times age.

**Rejected.** Backpressure: peers that never finish would hold the budget, and a paused connection also delays an honest member's tokens and pings. Closing alone: many honest members that relay prompts at once would pay for it.

**Cost.** Up to 1 GiB of temporary files, outside a member's `--disk`.

**Test.** `test_incomplete_messages_of_all_peers_share_a_memory_limit` and `test_oldest_incomplete_message_gives_way_at_the_limit` in `tests/transport/test_connection.py`.
