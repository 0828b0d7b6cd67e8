# A paid answer was charged again after its partition had moved

**Found by** a model-run review of ownership. A non-streamed answer was written and lost, and its scheduler paused for 8 s. The resume got another sample, and paid 432 instead of 216. So did de4456cf.

**Cause.** Without an event ID or a stored owner, the front end asked only the gateways that had a chain of the model at that time. The hold had outlived the move.

**Fix.** Before a choice starts again, the front end asks all other gateways too.

**Cost.** One message to each of them, and one round trip, for a resume that finds no hold at the model's schedulers. This was not measured at full size.

**Test.** `test_paid_answer_is_found_after_its_scheduler_has_lost_the_model` in `tests/api/test_ownership.py`. A scheduler that [does not answer](silent-scheduler-hides-paid-answer.md) still hides its hold.
