# A replica's restart deleted the last copies of published blocks

**Found by** a model-run test of members and replicas. One of three replicas was removed, and the other two filled their quotas. A plain restart
of both left 7 of 35 shards without a copy, and logged nothing.

**Cause.** The cache evicted any shard that was not pinned, and a starting replica pinned file by file. Reserving space for a block that it
lacked evicted blocks that it had not reached yet.

**Fix.** The seeder sets the cache's `protected_keys` before anything is fetched, and again every 0.5 s. They cover its share, and every other
block on its disk until both replicas that should hold that block report it. Only replicas that rank higher for a block relieve a holder, so two
holders never give it up for each other. A replica without room refuses the new block, logs it, and `shardex_degraded_segments` counts it.

**Rejected.** Pinning everything at the start. A pin reserves and loads, so it fails above the quota, and a block that has moved would take its
space for ever.

**Cost.** A new table, `holdings`, with one row per replica. A revoked model's shards are deleted up to 0.5 s later.

**Test.** `test_restart_without_space_for_the_share_deletes_no_shard[at the quota]` in `tests/replica/test_storage.py`.
The script on real processes passes; 0 of 35 shards were lost.
