# A revoked replica kept its shard links

**Found by** a model-run test of the operator's tools. From 4 to 14 s after `revoke --service`, the replica sent members 9.8 MB, its full rate.
Every chunk was still verified.

**Cause.** Shard links do not use the connections that a revocation closes, and refused only banned or convicted peers.

**Fix.** They also refuse a revoked service or publisher, and close when its revocation arrives.

**Cost.** None.

**Test.** `test_revoked_origin_loses_its_link_and_gets_no_other` in `tests/swarm/test_attacks.py`.
The script on real processes passes, with 0 bytes sent.
