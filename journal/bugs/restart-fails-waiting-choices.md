# A holder's restart emptied the waiting choices

**Found by** a model-run test of suspected losses. A block's only holder restarted during the first of 16 choices. The response had status 200,
one charged choice and 15 empty ones.

**Cause.** Each choice enters the engine as a new request, which is refused at once if a block has no member. The batch repeated a choice only
after a refusal for load.

**Fix.** A missing route has its own error type, and a waiting choice is repeated after it too, until the request has made no progress for 60 s.
Errors that waiting cannot help, such as a stopping gateway or a lost lease, still end it at once.

The same timeout had a second fault. A choice that is not streamed counted as progress only when it ended, so choices that waited for room behind
a long one failed after 60 s. A running choice now counts from its first token.

**Cost.** A request whose model stays down waits 60 s before its remaining choices fail.

**Tests.** `test_waiting_choice_waits_for_a_route` and `test_waiting_choice_does_not_time_out_behind_a_running_one` in
`tests/api/test_choices.py`. The script on real processes passes.
