# A graceful stop failed a stream that waited for memory

**Found by** a model-run test of partitions and memory limits. Two streams did not both fit their members. After SIGTERM to their scheduler, the paused one
ended with `no scheduler has continued the stream within 30 s`.

**Cause.** The members had moved, and the scheduler took an empty list of members for one with room, so it ended the attempt. The next scheduler does not know
the former one's reservations, and the members refused the continuation.

**Fix.** A paused stream moves only to a member that exists and has room. That alone did not pass the script: a [remnant's](../remnant-routes.md) streams also leave for
the next scheduler. They now do so only while their members have room for another job of their size.

**What remains,** by reading. If both streams pause, the shorter is preempted, and its continuation cannot wait for the longer one for more than 30 s.

**Test.** `test_paused_stream_keeps_its_cache_after_its_members_have_moved` in `tests/gateway/test_growth.py`, and
`test_stream_leaves_for_another_scheduler_only_if_its_members_have_room` in `tests/gateway/test_remnants.py`.
