# The archiver committed batches that the store had lost

**Found by** a model-run test of the fixes to credit. A segment write waited for a silent host across `reset-membership`; 30 of 30 later
requests then got 404.

**Cause.** The commit only required that no other archiver had passed its batches. It moved the catalog past the rewound log, and deleted
the new batches with those sequences.

**Fix.** It requires the revision of the rollback marker from before it read the batches.

**Cost.** None.

**Test.** `test_segment_whose_batches_the_store_has_lost_is_not_committed` in `tests/accounting/test_archive.py`.
