# A model of real size

Replica memory bounds, disk placement and the chunked transport had only run on stand-ins. `benchmarks/real_size/` has a
generator of a 30 GiB Llama (8 blocks of 3.6 to 4.9 GiB) and a driver. The runs used virtual machines: 8 members with 8
cores, four of them outbound-only, and 4 replicas with 24 GiB of free disk. Their processors and tunnels vary, so treat
times as approximate. A home link here is 20 Mbit/s in both directions, with 40 ms round trips.

## What broke

| Fault | How it showed | Change |
|---|---|---|
| A replica with room for one block reloaded it for each check | A backlog of 240 s beside 3 idle replicas. `py-spy`: 1.6 s of 20 in the kernels, the rest loading. | A large block takes its whole queue as one batch, two batches at a time. A gateway prefers the holder whose backlog is 5 s shorter. |
| A paused replica held a check until its timeout, which allows 5e8 multiplications/s | By the formula, 8 hours for 8,000 tokens. | Gateways probe replicas each second. |
| The judge queue refused a call only after it had arrived | By reading: each gateway could make a replica hold two copies of 330 MB. | A call above 4 MiB reserves memory first. |
| A gateway's evidence budget was 48 MiB | Large checks of one model ran one at a time, although each uses other uplinks. | 1/16 of its memory. |
| The reference layer held about eight copies of the states | 3,076 MiB beside the block's file, for a wrong last position of 8,000. | Tiles of 512 rows: 1,886 MiB, in the same time (one layer, two noisy runs, without the message's copy of the evidence). Jobs of up to 512 positions draw the same noise as before. |
| Admission let in 1 of 16 short prompts | An idle chain needs 1 s of the 2 s deadline. | From 1e9 parameters, the timeout is 8 times the idle time. |
| A restart of all nodes excused 11 of 21 open checks | Members returned 21 s after the gateway, which waited 15 s. | It waits 120 s, and repeats a stale round. |

A wrong first attempt: skipping every replica that misses three probes. With both holders slowed 100-fold, no check was
sent at all. A holder is now skipped only while the other answers.

## A full store

etcd's quota counts only the outer puts of a transaction, and all of ours were nested. An outer put of one empty key
restores it. Applying it to every client would make a full store permanent, because archiving must write to free space; so
only gateways and replicas add it. Recovery then still failed: bbolt releases compacted pages only at a later write, so the
store node writes one while the alarm lasts. This ran on 3.4.23. The flags for 3.6 and later are tested only against a
script that prints the version, and a version that counts nested puts would end the exemption.

Requests that waited for their commit hung for as long as the store was full. After 20 s they now get 503. A record whose
client received nothing is withdrawn, unless it is in the one batch whose outcome is unknown.

## Audit lag on stand-ins

44 members, 2 gateways, 4 `full` requests/s, both replicas slowed 100-fold for 60 s and then paused for 75 s: a gateway grew
from 106 to at most 223 MiB, 39 of 800 requests were refused, and the backlog was gone 10 s after the replicas resumed.

## Limits

- A conviction runs the plain reference 33 times up to the first wrong position. That took about 60 s for position 0, and
  `audit verify` 200 s with its download. Extrapolated from one layer, a wrong position after 8,000 takes hours.
- `RLIMIT_DATA` counts the pages that loading has already released, so it cannot stand for a memory limit. The tests compare
  peak resident memory with the limit instead.
- A replica judges one block even if that exceeds `max_memory_bytes`, and a gateway holds one check per model likewise.
