# `unpublish` killed running streams

**Found by** a model-run test of members, in 4 of 20 rounds with two coordinators. Streams stalled for 10 s, and ended with "no reachable
member has block_index=0".

**Cause.** Members withdrew their blocks some milliseconds apart. The gateway took the first withdrawal for a drain, prepared a handover, and
ended the healthy attempt, although the replacement had meanwhile withdrawn too.

**Fix.** Members no longer withdraw a block [while a request needs it](republishing-fails-running-batch.md). A handover also ends the attempt
only if the prepared route still offers every block, which covers two holders that stop together.

**Cost.** None of its own.

**Test.** `test_handover_keeps_the_attempt_if_the_replacement_has_withdrawn_too` in `tests/gateway/test_resumption.py`. The script on real
processes passes its 20 rounds.
