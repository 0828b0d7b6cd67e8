# Losing the larger replica hung streams

**Found by** a model-run test of partitions and memory limits. A stream stopped for good at 3,584 tokens and kept its memory, so the model's new requests got 429.

**Cause.** `reserve_step` repeated its plan without a timeout while the only replica that could check a whole step was silent.

**Fix.** A step is planned for the replicas that answer. At their limit, the stream waits 45 s for a restart, and then ends with `length`.

**Cost.** During that wait it keeps its memory. A second stream that needed it paused for 30 s, and new requests are refused while one is paused.

**Test.** `test_stream_waits_a_bounded_time_for_the_only_replica_that_can_check_it` in `tests/gateway/test_growth.py`.
