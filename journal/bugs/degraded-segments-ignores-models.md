# The condition for replacing the next disk ignored models

**Found by** a model-run test of the operator's tools. `shardex_degraded_segments` was 0 while a replaced replica had 22,236 of 27,835,100 bytes.
Replacing the other disk destroyed the model.

**Cause.** The metric counted only receipts. No part of the co-op knew what a replica really held.

**Fix.** Every coordinator asks each replica for its verified files twice a second (`coordinator/redundancy.py`), and adds the model and evidence
files that lack two copies on two machines. After 10 s, health reports `copies_missing`, or `data_lost` if every replica has answered and none has
the file. A block's second holder is on another machine if there is one. A replica that has missed ten heartbeats, one a minute, loses its share
to the others; each counts that time in its own writes, so a store outage makes nobody seem lost.

**Rejected.** A second metric: alerts and scripts that follow the released guide would still lose models. Counting from the replicas' rows: a row
outlives its disk.

**Cost.** The metric's name no longer describes all that it counts. Where several replicas share a machine, some blocks move once. Gateways probe
coordinators with `GetRedundancy`, which replaces `Ping`.

**Test.** In `tests/replica/test_storage.py`: `test_metric_is_above_zero_until_a_replaced_disk_has_its_models`,
`test_model_without_a_copy_is_reported_as_lost`, `test_copies_of_a_block_are_on_two_machines` and `test_copies_of_a_silent_replica_are_replaced`.
The script on real processes passes.
