# A joining store node without disk space made its peers scan continuously

**Found by** reading, in a model-run test of the operator's tools. On three real nodes, with the joining guard reporting no free space for 12 s, the leader scanned its database 12 times.

**Cause.** If any node could not copy its database, `_verify_copy` repeated the inspection on all three after a second.

**Fix.** It repeats the inspection only on the nodes that did not answer. Once each has answered, all three are compared again at one revision. The leader now scans 3 times, against 2 in a normal join.

**Cost.** After a transient failure, a join takes one more scan.

**Remainder,** by reading. Before a join, a peer without space still makes the other peer repeat its scan, a second after each ends.

**Tests.** `tests/store/test_join.py`.
