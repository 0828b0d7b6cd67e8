# `shardex chat` showed no cost after a failed stream

**Found by** a model-run review of the clients. A stream whose model was revoked cost 72 credit, and the command printed only the error.

**Cause.** It looked the cost up only after the last event.

**Fix.** After a failure that follows an event, it polls for the final record for 5 s, as the status page does. Otherwise it prints the interim record's
cost with "so far", or the request's ID.

**Cost.** The error follows up to 5 s later, or 15 s if the lookups are slow.

**Test.** `test_stream_that_fails_midway_shows_its_cost` in `tests/cluster/test_chat.py`. The script passes.
