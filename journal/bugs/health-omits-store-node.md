# Health read "ok" with one store node of three down

**Found by** a model-run test of the operator's tools.

**Cause.** A gateway read the store through its client, which hides one node's failure. So nothing warned that the next loss would stop the co-op.

**Fix.** Each gateway reads from each store node every 2 s, and reports `store_node_unresponsive` after three failures in a row. The read is
linearizable, so it also finds a node that is cut off, far behind or still joining.

**Cost.** Three small reads per gateway in 2 s.

**Test.** `test_health_names_a_store_node_until_it_answers`.
