# A front end that was lost between its seal and its close left the stream unpaid

**Found by** a model-run review of the journal.

**Cause.** The seal and the record are two writes, usually well under a second apart. A scheduler that was only paused found the seal, and dropped its own record. The last interim record then stood, as if both gateways had crashed.

**Fix.** A seal names its process. Before the scheduler drops a final record, it reads that process's head. If that was fenced, and its log has no close, the scheduler deletes the seal and writes the record.
The deletion depends on the key that every claim rewrites, and a fenced writer reads its seals again before any close. So a front end that was only paused then merely raises the credit.

Writing the seal together with the close was rejected without being built. During a site's loss, each fence would have failed a gateway's whole batch.

**Cost.** Two batched reads per sealed request at a woken scheduler. It looks once, so a front end that is fenced only later still counts as lost with it.

**Tests.** `test_woken_scheduler_records_a_stream_whose_front_end_was_lost_after_its_seal` and `test_woken_front_end_does_not_write_the_close_of_a_deleted_seal` in `tests/gateway/test_closes.py`.
