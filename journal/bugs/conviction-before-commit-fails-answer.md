# A conviction just before its commit failed a non-streamed answer

**Found by** `shardex faults run --seed 4301` at 0375b83. Two requests with one choice got 503, "a member was convicted while its output waited for other choices". They cost nothing.

**Cause.** A finished answer now waits for its front end's `OutputReady`. A conviction during that wait raised an error that the front end does not retry, and that only a batch could get before.

**Fix.** It raises `ConvictedOutputError`, as a conviction during a long commit does, so the front end repeats the request once.

**Test.** `test_answer_whose_member_is_convicted_before_its_front_end_is_ready_is_computed_again`.
