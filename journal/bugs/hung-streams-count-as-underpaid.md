# The load generator counted hung streams as open

**Found by** a model-run test of recovery after faults. After a gateway's reboot, 36 of 41 streams that the history listed as closed by the client were underpaid.

**Cause.** They had [hung](rebooted-gateway-hangs-clients.md), and any timeout at the end of a run gave the outcome `open`.

**Fix.** They resume. A stream that has been silent for 12 s at the end of the run has failed.

**Test.** `test_stream_that_is_silent_at_the_end_has_failed` in `tests/api/test_load.py`.
