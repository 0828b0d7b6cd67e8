# A copy of a damaged leader outvoted the intact store node

**Found** by reading, while fixing [a wrong read](damaged-revision-answers-read.md), and reproduced on three real nodes. One follower was
paused for 8,000 writes, and a value and its checksum were replaced in the leader's file, as a stale page could do. The follower received the
leader's database. At the next comparison, the guard discarded the intact disk, and all three nodes held the wrong value.

**Cause.** etcd sends its database, unverified, to a follower that is over 5,000 entries behind or that joins. The comparison counted the copy as
independent evidence.

**First attempt.** The guard polled the database's inode, and gave a copy no vote until it had compared all three. The copy still answered clients
until then, and a restart made the guard forget it. On real nodes, two of them returned the wrong value in each of three scenarios, and a restart
of the third node discarded the intact disk.

**Fix.** A node that clients can reach never installs a copy, and clients cannot reach a node that joins (`store/server/copies.py`).

- By the source of etcd 3.4.23 and 3.5.16, a received database is renamed in `member/snap` when it is complete, and again to install it. The guard
  registers `F_NOTIFY` on that directory, with etcd as the owner and SIGKILL as the signal. etcd dies inside the first rename, whatever the
  guard is doing, and keeps its own database. The node then takes the `REJOIN` path, which first compares both peers.
- The blocked file is deleted before the next start. At first it stayed, and the script showed etcd installing it in place of the intact node's
  database of the same index.
- Damage can follow that comparison. So a joining etcd presents a certificate that only its guard trusts, until its database equals its peers'.
  etcd reads the certificate file at each handshake, so the guard ends this by replacing the file.
- A file marks the copy until then. After a restart, it outvotes no disk, and resumes only if one of the two others is lost.

**What cannot be closed.** While one node is far behind or empty, only two disks hold the recent writes. If they differ and both pass their
checksums, nothing shows which is right. Both are kept, reads of that key fail, and the operator empties one. If one of the two is lost instead,
the other is copied after its own checks alone. Damage that fails a checksum needs no operator, unless a joining node has already copied it.

**Rejected,** by reasoning:

- etcd has no flag that disables snapshots, and no hook before it sends or installs one.
  [Its corruption checks](bit-flip-spreads-between-store-disks.md) blame the follower that differs.
- A proxy on either port would pass all traffic through the guard, whose scans hold the interpreter's lock.
- A learner refuses clients, but in 3.4 also the guard's snapshot, and a crash around its promotion can leave the two newest logs without a quorum.
- Joining on a private port needs a restart, during which a large store falls behind again.
- SIGSTOP would spare a defragmentation, which also ends in a rename. But it stops the other threads only when one thread handles it.

**Cost.**

- A node serves one scan later after a `REJOIN`. If a peer stops before then, the store is unavailable until that peer returns, or until
  `--override-guard resume`. The same holds for a node that is far behind while another is down. With 100 MiB stored, on 3 busy cores,
  a peer's restart during a join stopped writes for 10 to 16 s.
- A node that is far behind receives the database twice, and waits for two scans.
- etcd restarts after a defragmentation, which happens only when the store leaves its quota. At 64 MiB, writes paused for 1 to 4 s.
  A crash there can corrupt etcd 3.5.0 to 3.5.5
  (etcd's pull request 14685), so those are refused.
- Store nodes need Linux.

**Tests.** `tests/store/test_etcd_snapshot.py` and `test_unverified_copy_forms_no_quorum_with_its_source_beside_a_third_disk`. A script on three real
nodes passes 11 scenarios: a node lags or joins, with its guard paused, and then it, the third node or all three restart.
