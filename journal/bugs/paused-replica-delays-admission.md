# A paused replica delayed every admission by 120 s

**Found by** a model-run test of peers. With one of two replicas paused, the replacements of a block's lost holders were not admitted, and the model stayed
down for over two minutes. With the replica killed, it took about 15 s.

**Cause.** The coordinator asked a block's holders in turn, and gave each 120 s, because a replica may have to load the block. A paused process keeps its connections.

**Fix.** The coordinator already asks each replica for its holdings twice a second. A probe now skips or leaves a replica that does not answer that within 2 s, unless no holder
answers. Asking the second holder after a fixed delay would have made both load every large block.

**Cost.** A replica that stalls for 2 s makes the block's other holder judge the same probe.

**Test.** `test_probe_leaves_a_paused_replica_but_not_a_slow_one` in `tests/coordinator/test_members.py`. In the reproduction, the model is served again after 13.8 s.
