# A resumed choice joined two different samples

**Found by** a model-run test of recorded histories under faults. A stream with `n: 2` ended with status 200, had another sample's tokens from the 20th on, and cost half as much again.

**Cause.** A delayed `OpenStream` replaced the hold of the live generation, and a batch's event IDs named only its first choice's request.

**Fix.** An opening replaces no hold, so one key can have several generations. Each choice of a batch has an event ID `gINDEX` with the end of its first request ID, and only that generation is attached to.

**Cost.** One more event ID per choice. The stale generation runs unpaid until its hold ends.

**Test.** `test_choice_of_a_batch_is_not_resumed_from_the_generation_of_a_delayed_opening` in `tests/api/test_ownership.py`. The simulation finds it at de4456cf with seed 1.
