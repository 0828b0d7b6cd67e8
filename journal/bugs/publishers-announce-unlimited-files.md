# A publisher could announce any number of files

**Found by** a model-run reading of the tracker. Exhausting a coordinator's memory was not tried.

**Cause.** The limit on announcements applied only to members, although publishers are not trusted either.

**Fix.** A publisher's connection may announce 4,096 files, more than a replica accepts uploads for. The next one closes it.

**Cost.** None for `publish` or `fetch`.

**Test.** `test_publisher_may_announce_a_limited_number_of_files` in `tests/swarm/test_attacks.py`.
