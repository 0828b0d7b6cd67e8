# After the upgrade, a restarted store node never rejoined

**Found by** a model-run test of the operator's tools. The changelog's steps left the store nodes running the earlier release. A restarted one
reported both peers as unreachable, and a second restart stopped the store.

**Cause.** The guards talk over the node transport, whose protocol had changed. The operator guide also said to upgrade one node at a time.

**Fix.** The changelog's steps stop all three store nodes and start them together, and the guide defers to them. The guard logs why a peer is
unreachable.

**Rejected.** Asking an earlier release's etcd directly: its guard cannot verify its disk, so a rejoin would copy unverified data.

**Cost.** None: the upgrade already stopped every service.

**Test.** No earlier release runs in the tests; `test_value_of_an_earlier_release_is_verified_too` starts three disks with its data. The script,
with the new steps, passes from 1cf7ee6 and from e11171c, through a rolling restart of all three nodes.
