# A damaged revision on one running node lost an acknowledged grant

**Found by** a model-run review of the store's checksums. One bit of a record's `mod_revision` was flipped on one running node. A grant was
acknowledged, and was gone after the next comparison of the disks.

**Cause.** etcd assigns the revision, so the client's checksum cannot cover it, and each node evaluates a transaction's conditions on its own
disk. The client read the damaged revision, and its condition held only on the node whose answer it took. With the true revision, the reverse
happened: that node refused a transaction that the two others applied.

**Fix.** Every transaction already records its outcome in a sequence key. The client now reads that key from a second node, and from the third
if they differ. The majority decides, and the client leaves the node that differs. The sole voter after `reset-membership` confirms itself.

**Rejected.** A further condition on the value holds on the damaged node too. Reads at an earlier revision, which use etcd's index in memory,
end at each compaction.

**Unconfirmed writes.** A service that reaches only one node can finish nothing, but its heartbeats would still be applied, and could keep
another from replacing it. That was found by reading; a run with such a gateway and coordinator showed no stall. After a failed confirmation, a client now sends no write until two nodes answer
(`test_client_that_reaches_one_node_stops_writing`).

**Reads** were [confirmed later](damaged-revision-answers-read.md).

**Cost.** One more linearizable read per transaction; its latency was not measured. A client that reaches only one of several voters cannot
write, as if it reached none.

**Tests.** `test_damaged_revision_on_one_node_does_not_decide_a_transaction` and `test_sole_voter_acknowledges_a_write_alone`. The script passes.
