# The metric that permits the next disk replacement was 0 before any repair

**Found by** a model-run test of the ledger. The settlement leader's disk was replaced, `shardex_degraded_segments` was 0 at both coordinators,
and replacing the second disk lost 47 of 47 requests.

**Cause.** Only the leader scanned. The count was 0 on a follower, in a new process, while the settler process was down, and until a scan had
ended. An idle co-op has no takeover for a minute.

**Fix.** Every coordinator probes the hosts and scans; only the leader repairs. A result is current only while no host has been added,
restarted, failed or lost a file since its scan began, and no scan has failed since. Otherwise the metric is one higher than the last count, so never 0.
A host counts a file only after it has hashed it, once per start and after each change.

**Cost.** Each coordinator lists every page's files every 15 s. After a restart a host reads its whole archive once, a coordinator twice (its two
processes), and the metric is above 0 until then. A host remembers one number per segment. `FindMissingSegments` has a new reply.

**Rejected.** Publishing the leader's count in the store: it stays 0 when the leader's disk is the one that is lost.

**Test.** `test_follower_reports_a_replaced_disk_until_it_is_repaired`, `test_redundancy_is_unknown_while_the_catalog_is_unreadable` and
`test_restarted_host_hashes_every_copy_before_it_counts` in `tests/accounting/test_redundancy.py`.
The script on real processes passes; 0 of 48 requests were lost.
