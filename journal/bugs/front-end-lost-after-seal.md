# A front end that is lost between its seal and its close leaves the stream unpaid

**Found by** a model-run review of the journal. It is still open.

**Cause.** The seal and the record are two writes, usually well under a second apart. A scheduler that was only paused finds the seal, and drops its own record. The last interim record then stands, as if both gateways had crashed.

**Designs that were rejected.** Neither was built.

- Write the seal with the record. The batch would depend on the key that every fence rewrites, so during a site's loss each fence would fail all of a gateway's queued closes, and its other records with them.
- Let the woken scheduler delete a seal whose writer has been fenced since. That writer may itself wake with the record in its queue, so seals would have to name an incarnation, and be renewed after each fence. This looks sound, and is the one to try.

**Test.** The expected failure `test_woken_scheduler_records_a_stream_whose_front_end_was_lost_after_its_seal` in `tests/gateway/test_closes.py`.
