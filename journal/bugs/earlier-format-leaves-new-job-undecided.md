# Colluders left a new job undecided with an edge of the earlier format

Found by a model-run review of [checks that are open across the upgrade](open-expert-check-across-upgrade.md). Block 0 sent noise, and it and block 1 committed to their edge with routing digests, all zeros.
After a crash of the gateway, 37 checks of block 0 were undecided, and its member stayed active. Block 1 was convicted only because its own jobs were drawn too. Withholding the edge suspends both.

**Cause.** An adopted check accepted an edge of the earlier size, whenever the job had run. Digests that identify no experts leave a mismatch undecided.

**Fix.** The gateway hashes the last edge itself, so its size shows the ticket's format. If it has only today's size, an inner edge of the earlier size counts as missing, as it does in a check that is not adopted.
The same run now suspends both colluders, and leaves no job undecided.

**Cost.** A check that gets an inner edge of the earlier size also loads the last edge.

**Remainder.** The earlier size is still accepted if the last edge is missing, or has the sizes of both formats. Refusing it would dispute honest jobs from before the upgrade. Colluders then need a gateway's loss too, and
gain only an undecided job in place of a dispute: it is tainted and unpaid, and the member's next jobs are all drawn. A format version in the ledger's checks would close that; receipts and ticket IDs have no field for one.

**Test.** `test_new_job_gets_no_edge_of_the_earlier_release` in `tests/audit/test_routing_digests.py`.
