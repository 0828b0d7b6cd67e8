# A router's restart stalled shard transfers

**Found by** a model-run test of members behind home routers. Transfers stopped for about 120 s, and `fetch` then deleted its download.

**Cause.** Shard links had no TCP keepalive, and the search for peers excludes those that are linked.

**Fix.** They have the options of every other link between nodes, from `enable_keepalive`.

**Test.** `tests/transport/test_keepalive.py`, whose peer closes its socket without a packet.
