# `reset-membership` on a healthy store erased two disks

**Found by** a model-run test of leads from a design review. One node restarted with the option, as if it had stayed in its unit. Its peers
saw a cluster of one voter, and discarded their disks with the only copies of an acknowledged write.

**Cause.** The option never asked the peers, and a `REJOIN` trusted any voter.

**Fix.** The option is ignored, with a warning, while a reachable peer has an intact disk. If the peers were unreachable, they keep their
disks: only an empty or damaged disk rejoins a sole voter.

**A second bug.** The new comparison of disks made the existing test of this recovery fail: the survivor was at revision 5, and the node
that had joined it at 3. `--force-new-cluster` discards the log after the commit index on disk, which lags, although the database may already
include those entries. A joining node replays the log, so it silently lacked acknowledged writes. This is a likely cause of that test's
earlier, unexplained failure ([flaky tests](../flaky-tests.md)). The guard now appends a record that commits the whole log first.

**Cost.** The recovery needs the two other nodes emptied or stopped.

**Tests.** The two `test_reset_membership_*` in `tests/store/test_etcd_damage.py`, and `test_sole_voter_replaces_only_an_empty_disk`. The script passes.
