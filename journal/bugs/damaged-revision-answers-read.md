# A store node with a damaged key or revision answered a read wrongly

**Found** while fixing [the loss of an acknowledged write](damaged-revision-loses-acknowledged-write.md).

**Cause.** The client's checksum cannot cover the revision that etcd assigns, or a key that a listing omits. A read used one node. The periodic
comparison of the disks stops that node, but 30 s or more later.

It could also report a write that only it had applied to a watch, which a mirror kept, and supply its diverged state to a backup.

**Fix.** Two nodes must agree, unless the client has one address or the store has one voter.

- A read goes to two nodes at once. If their revisions differ, the earlier node reads again at the later revision. If they disagree, or one
  lags by 50 ms and takes twice as long, the third decides. The client keeps the pair that agreed, for writes too, and so leaves a slow follower.
- A watch runs on all three nodes, and yields a write once two have reported it. With fewer than two watches, mirrors poll. A failed watch
  backs off to 30 s, because gRPC leaks about 400 bytes per failed stream: a review saw services grow while one node was down.
- A backup downloads two databases at once, and compares their digests at one revision. It deletes the second before it writes its file.
  It waits for a leader before each attempt, and tries each pair twice: at first, a review's kill of the leader failed 4 of 12 backups
  (`test_export_repeats_a_pair_that_an_election_interrupted`).

**Rejected.** Repeating the read on a second node at the first node's revision. A damaged node that missed a write is also a revision behind, and
the second node would confirm its stale answer.

**Remains.** etcd itself sends the leader's database to a follower that is over 5,000 entries behind, and has no hook to verify it first. If the
leader was damaged since the last comparison, two disks are then damaged, and could agree ([fixed later](damaged-leader-is-copied.md)).

**Cost.** A client that reaches only one of several voters cannot read; it already could not write. Each node sends every watched write. A backup
verifies two databases. Measured once, as 2,000 sequential reads of 10 keys, with the client and three nodes on 3 cores:

| | Before | After |
|---|---|---|
| Idle store: p50, p99 | 2.0, 3.9 ms | 1.9, 5.1 ms |
| Idle store: CPU per read, of etcd and the client | 2.3, 1.1 ms | 2.6, 1.3 ms |
| Beside 150 writes/s: p50, p99 | 3.1, 8.0 ms | 3.0, 9.8 ms |

A read of a whole table transfers and decodes it two or three times.

**Tests.** In `tests/store/test_etcd_damage.py`: `test_damaged_revision_on_one_node_is_not_read` and
`test_state_of_a_diverged_node_is_not_read_watched_or_exported`, which fail without the fix;
`test_reads_watches_and_exports_continue_without_one_node` and `test_sole_voter_acknowledges_a_write_alone` for availability.
