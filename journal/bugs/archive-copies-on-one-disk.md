# Both archive copies went to one machine

**Found by** a model-run test of the operator's tools. Machine b's coordinator and replica stopped for 22 s, and then machine a's disk was
lost. 116 of 116 acknowledged requests got 503. `shardex_degraded_segments` was 0, and health "ok".

**Cause.** The archiver counted processes, and the guide puts a coordinator and a replica on each machine. The metric left out segments
without any copy.

**Fix.** Services with one advertised host are one machine (`registry/machines.py`). Batches leave the store only once their segment is on two
machines, unless all coordinators and replicas share one. New copies prefer a machine that has none, and a repair adds a copy to a
segment whose copies share a machine. A segment without a copy counts as degraded, and as the health problem `data_lost` once every host has
answered.

**Cost.** While only one of several machines is up, receipts stay in the store, which grows toward its quota. A replica on a third machine, or
`service remove` for the lost services, ends that. Two host names for one machine still count as two.

**Rejected.** A machine ID from the operating system. Cloned virtual machines share it, and containers on one disk do not.

**Test.** `tests/accounting/test_redundancy.py`: the first three tests, and `test_segments_without_a_copy_…`.
The script on real processes passes.
