# A republished name was briefly not found

**Found by** an intermittent failure of `test_name_moves_without_a_failed_request_and_can_be_unpublished`: `/v1/models` was empty once.

**Cause.** A service mirrors each table by itself. The name's new row could arrive before the manifest that it refers to. Until then the
name had no manifest, so it was unlisted and its requests got 404. Suspensions had the same race: the deletion of one could arrive before
the conviction or dispute that replaced it.

**Fix.** A table can depend on others, which it refreshes before it shows a change. Names depend on manifests, and suspensions on
convictions and disputes.

**Cost.** Each service makes about four small reads for a change of a name or suspension, which the watch used to deliver without any.

**Test.** `test_republished_name_resolves_whichever_mirror_is_refreshed_first` in `tests/coordinator/test_retirement.py`, and the last
two tests of `tests/store/test_table.py`. They force the order of the mirrors, so they do not depend on timing.
