# A graceful stop emptied most choices of a non-streamed request

**Found by** a model-run test of partitions. The status was 200.

**Cause.** Every choice went to the first one's scheduler, and only a streamed one was dispatched again.

**Fix.** A choice whose scheduler is stopping or lost, or whose member is convicted, is dispatched again, under its first request ID.

**Test.** `test_choices_of_an_answer_that_is_not_streamed_are_repeated_if_their_scheduler_is_lost` and its neighbour in `tests/api/test_ownership.py`.
