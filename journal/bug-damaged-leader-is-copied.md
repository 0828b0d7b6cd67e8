# A copy of a damaged leader outvoted the intact store node

**Found** by reading, while fixing [a wrong read](bug-damaged-revision-answers-read.md), and reproduced on three real nodes. One follower was
paused for 8,000 writes, and a value and its checksum were replaced in the leader's file, as a stale page could do. The follower received the
leader's database. At the next comparison, the guard discarded the intact disk, and all three nodes held the wrong value.

**Cause.** etcd sends its database, unverified, to a follower that is over 5,000 entries behind or that joins. The comparison counted the copy as
independent evidence.

**Fix, in part.** etcd installs a received database by a rename, so the guard notices a new inode within 2 s. That node has no vote in the leader's
comparison until it has compared all three databases and found them equal. It does so at once, and after a `REJOIN` before it logs
`store node is serving`. If they differ, it stops, and the guard's existing rule keeps every disk. Reads of the damaged key then fail.
If the damage fails a checksum, the leader and the copy both stop, as before but sooner. In both cases, `reset-membership` on the intact node recovers.

**Still open.** The copy serves until its comparison ends, which takes one scan of the database, and longer while the third node is unreachable.
Until then, it can confirm the leader's wrong answer, if the damage passes the client's checksums. The guard knows of the copy only in memory, and
`REJOIN` does not ask: if either follower restarts before the comparison, the intact disk can still be discarded.

**Rejected,** by reasoning:

- etcd 3.4.23 has no flag that disables snapshots or changes the 5,000 entries, and no hook before it sends or installs one.
  [Its corruption checks](bug-bit-flip-spreads-between-store-disks.md) blame the follower that differs.
- Stopping a follower as soon as a snapshot arrives races with a small one. It also ends the quorum for as long as the third node is down.
- Refusing a `REJOIN` beside an uncompared copy deadlocks: the comparison needs the rejoining node.
- A proxy that verifies snapshots would close the gap, but all Raft traffic would pass through the guard.

**Cost.** One more scan on each node after a `REJOIN`, a snapshot or a defragmentation, so a rolling restart waits for it. If another node's
damage passes its checksums before that scan, an operator must choose the disk.

**Tests.** In `tests/store/test_etcd_snapshot.py`: `test_copy_of_a_damaged_leader_does_not_outvote_the_intact_node` fails without the fix, and
`test_copy_of_a_damaged_leader_confirms_no_read_before_the_comparison` is the expected failure.
