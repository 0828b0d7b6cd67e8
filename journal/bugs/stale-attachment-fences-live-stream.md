# An abandoned attachment ended the client's live connection

**Found by** a model-run test of recorded histories under faults. A front end was cut off for 0.6 s while the client moved on.

**Cause.** The latest attachment to arrive always won.

**Fix.** Clients do not number their tries, and clocks may differ, so the order comes from durations. `AttachStream` fails if the hold has had another attachment since its lookup. If the lookup shows one that is younger than the request, the front end first probes its client.

**Cost.** A live request that loses this race waits 1 s, or gets 503 once.

**Test.** `test_attachment_that_arrived_before_the_live_one_probes_its_client` in `tests/api/test_ownership.py`.
