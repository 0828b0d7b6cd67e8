# A check of a mixture of experts that is open across the upgrade finds no evidence

**Open.** Found by a model-run review of [the new rows](../expert-routing.md#naming-the-experts), and shown in one process, not on a running co-op.

**Cause.** A member's spool keeps the rows that de4456cf wrote, with digests. The upgraded gateway asks for the size of rows with choices, and no copy matches the receipt. So the check
treats both edges as missing, which suspends or disputes an honest member. It cannot convict one, because the two sizes always differ.

**Avoided by** letting every check end before the upgrade. A member that stops gracefully already waits up to 60 s for its checks.

**Considered, not built.** A second fetch with the earlier size, and the conversion of `audit verify` in the replica. Signatures, saved edges and spans each need that size too, and every
withheld edge of such a model would be awaited twice.

**Test.** `test_open_check_gets_an_edge_of_the_earlier_release` in `tests/audit/test_routing_digests.py` is an expected failure.
