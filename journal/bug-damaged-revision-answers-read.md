# A store node with a damaged key or revision can answer a read wrongly

**Found** while fixing [the loss of an acknowledged write](bug-damaged-revision-loses-acknowledged-write.md).

**Cause.** The client's checksum cannot cover the revision that etcd assigns, or a key that a listing omits. A read uses one node. The periodic
comparison of the disks stops that node, but 30 s or more later.

**State.** Open; no fix was built. Writes are confirmed by a second node, so none is lost. Untried: repeating each read on a second node at the
same revision, which doubles the cost of reads.

**Test.** `test_damaged_revision_on_one_node_is_not_read` in `tests/store/test_etcd_damage.py`, an expected failure. It is not strict, because a
comparison may stop the node first.
