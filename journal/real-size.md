# A model of real size

Replica memory bounds, disk placement and the chunked transport had only run on stand-ins. `benchmarks/real_size/` has a
generator of a 30 GiB Llama (8 blocks of 3.6 to 4.9 GiB) and a driver. The runs used virtual machines: 8 members with 8
cores, four of them outbound-only, and 4 replicas with 24 GiB of free disk. Their processors and tunnels vary, so treat
times as approximate. A home link here is 20 Mbit/s in both directions, with 40 ms round trips.

## Runs

`time_streams.py --cluster FILE --model NAME 1:24:24 1:1155:4 16:24:32`, with `drafting = "off"`. The runs do not alternate,
and used different machines. A range is over two or three requests.

| | `1cf7ee6` | `30c6212` | `5cd2c8f`, int16 edges |
|---|---|---|---|
| Per token, no delay, s | 1.3 | 0.46 to 0.49 | 0.44 to 0.49 |
| First token of 1,155, s | 30 | 7.7 to 8.1 | 8.5 to 8.6 |
| 16 streams, tokens/s | 6 | 29 | 16 to 18 |
| Home links: per token, s | 1.7 | 0.83 | 0.75 |
| Home links: first token of 1,155; of 8,000, s | | 23; 103 | 16; 74 |
| Member's peak for a 3.6 GiB block, GiB: loaded; after 8,000 tokens | 7.2 | 3.85; 4.6 | at most 4.2; 4.9 |

The last column's 16 streams ran with the admission change below and a replaced member, when one stream took 0.57 s per token.
Their first tokens took 7 to 8 s, against 3.8 s; the cause is unknown. In that run no request failed over, and every check
ended: 37 passed after the long prompts, the oldest at 156 s. Members, limited to 8 GiB, peaked at 6.6 GiB with retained
prefixes. A replica on an 8 GiB machine, whose default limit is 5.9 GiB, peaked at 5.1 GiB. In the first run, a replica judged
8,000 positions in 1.75 GiB beside the block's file. `audit verify` accepted both runs' convictions, for jobs of 9 positions.

Q4 was not measured then: `publish --quantize q4` used 1.2 cores, and was still hashing after 13 minutes. That did not recur in
the runs of [large-blocks.md](large-blocks.md).

## What broke

| Fault | How it showed | Change |
|---|---|---|
| A replica with room for one block reloaded it for each check | A backlog of 240 s beside 3 idle replicas. `py-spy`: 1.6 s of 20 in the kernels, the rest loading. | A large block takes its whole queue as one batch, two batches at a time. A gateway prefers the holder whose backlog is 5 s shorter. |
| A paused replica held a check until its timeout, which allows 5e8 multiplications/s | By the formula, 8 hours for 8,000 tokens. | Gateways probe replicas each second. |
| The judge queue refused a call only after it had arrived | By reading: each gateway could make a replica hold two copies of 330 MB. | A call above 4 MiB reserves memory first. |
| A gateway's evidence budget was 48 MiB | Large checks of one model ran one at a time, although each uses other uplinks. | 1/16 of its memory. |
| The reference layer held about eight copies of the states | 3,076 MiB beside the block's file, for a wrong last position of 8,000. | Tiles of 512 rows: 1,886 MiB, in the same time (one layer, two noisy runs, without the message's copy of the evidence). Jobs of up to 512 positions draw the same noise as before. |
| Admission let in 1 of 16 short prompts | An idle chain needs 1 s of the 2 s deadline. | From 1e9 parameters, the timeout is 8 times the idle time. |
| Admission then refused 7 of 16 streams | It charged each stream's step once per block. | A large model's streams are charged at one block; 48 of 48 were admitted. |
| The reference ran on one core | A wrong first token after 1,155 positions reached its second of 32 noisy runs in 196 s. | Matrices above 16 slices use up to 8 threads, each slice with its own noise stream: 2.1 to 2.7 s became 0.42 to 0.53 s for two MLP matrices. BLAS threads gave 1.4 s, and both together 1.1 s. |
| The larger batches delayed a conviction | Seven wrong jobs were one batch, whose verdicts all came after 7 minutes. | A large block judges a batch's jobs one at a time. This did not run at real size. |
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
  8 to 12 minutes after 1,155 on a replica that had other work; after 8,000 it would take about an hour. The cheater serves until its window is full.
- `RLIMIT_DATA` counts the pages that loading has already released, so it cannot stand for a memory limit. The tests compare
  peak resident memory with the limit instead.
- A replica judges one block even if that exceeds `max_memory_bytes`, and a gateway holds one check per model likewise.
