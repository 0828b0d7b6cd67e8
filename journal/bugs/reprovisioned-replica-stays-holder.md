# A replica that was provisioned into a new directory left its old ID a holder

**Found by** a model-run test of suspected losses. Each replacement fetched only 15 to 17 of 19 shards, and two replacements in turn lost 2 to 4.

**Cause.** Blocks were divided among all registered IDs, and the dead ID stayed registered.

**Fix.** A replica or coordinator that has bound its address deletes the row of any other ID with that role and address. The deletion is
conditional on the row's revision, so a service that has moved meanwhile keeps its row. An ID that died at another address loses its share
[after ten minutes](degraded-segments-ignores-models.md), and the metric is above 0 until the copies exist.

**Rejected.** Refusing the address in `provision`, which contacts no running node and is right to reuse it.

**Cost.** None.

**Test.** `test_replica_in_a_new_directory_replaces_the_earlier_id_of_its_address` in `tests/replica/test_storage.py`.
The script on real processes passes; 19 of 19 shards were kept.
