# After a change of hosts, members ignored every new scheduler

**Found by** a model-run test of the operator's tools. After `restore --keep-access`, the next move of a partition stopped its model until the members were restarted.

**Cause.** Every restore renumbers the revisions, but only one that loses writes changed the ID within which epochs are compared. That ID is the key which also expires access, so `--keep-access` left it out.

**Fix.** Such a restore writes a random value to a key of its own. A table's `store_id` covers both keys, and a change of either reloads its mirror, whose revisions had the same flaw.

**Cost.** One more key in each refresh's read.

**Test.** `test_no_epoch_precedes_one_from_before_a_restore` in `tests/coordinator/test_epochs.py`, which also restores a restored store.
