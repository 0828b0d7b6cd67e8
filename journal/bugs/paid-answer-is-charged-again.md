# A paid answer was computed and charged again

**Found by** a model-run test of the ledger. A second resume cost 2,552 instead of 1,276, without a fault.

**Cause.** A hold was released whenever a front end had its buffered result and did not send it, so that no client could keep a charge provisional. That also happened once the charge was final.

**Fix.** A delivered hold ends only by its timeout. Any other is released only when no front end may have sent the answer. The first version tested that only at the latest front end's close, and the simulation found a charge that then stayed provisional for 40 s.

A model-run review of that fix found two more ways: an attachment that lost a race, or that the store did not record, started the answer again. It now gets 503, unless the charge was reversed.

**Tests.** `test_paid_answer_stays_held_after_a_resuming_connection_breaks` and `test_paid_answer_is_not_generated_again_if_its_attachment_fails` in `tests/api/test_ownership.py`.
