# Parameters of the swarm, placement and the store client

**Partly superseded** by [partitions](partitions.md).

The manual was halved, and no user sets these values. They are recorded here as of commit 7b2cf2e; the code is the reference.

## Finding peers

Each coordinator runs a tracker, whose state is in memory and tied to connections. A node announces its files to all
its coordinators, and again after reconnecting. A downloader asks for up to 4 holders at a time, with exponential
backoff, until it has 8 links for the file.

- The tracker samples members uniformly. It tells an outbound-only holder to dial the downloader.
- It adds an origin only if no sampled member is complete, or if the downloader has had no chunk for 1.25 s.
- Two outbound-only nodes cannot link. If a share *s* of the members is outbound-only and all uplinks are equal, a storm
  takes at least *s* / (1 − *s*) times as long as sending one copy.

## Link protocol, version 1

Links are authenticated but **not encrypted**: an observer on the path can read the weights.

1. The dialler calls `GetLinkTicket` over mutual TLS and closes that connection. The ticket has a port, a key bound to
   the dialler's node ID, and a validity of 10 minutes.
2. Over plain TCP it sends `Hello` and receives `Welcome`. Their nonces and the ticket's key give one key per direction.
3. Each end sends a `Bitmap` of the chunks that it does not need.

A frame is `message size (4 bytes) | payload size (4 bytes) | MessagePack message | MAC (16 bytes) | payload`. The MAC
is keyed BLAKE3 over the frame's sequence number, the sizes and the message.

| Message | Meaning |
|---|---|
| `Offer` | The sender has bandwidth for one of up to 4 chunks. |
| `Answer` | Accepts one of them or declines, and says whether the shard's leaves are needed. |
| `Chunk` | The payload's leaf hash, the leaves if asked for, and the payload. |
| `Update` | Changes to the sender's bitmap. `Offer` and `Answer` carry them too. |

The uploader offers the chunk that the fewest of its peers have, usually to the peer that has the fewest chunks. An
accepted chunk that takes 4 times the median delivery time, and at least 1 s, or whose link closes, is from then on
accepted from every source that offers it.

An origin repeats a chunk that is already in the swarm in two cases:

- No other source has supplied the peer for 1.25 s. The number of such chunks doubles every 0.4 s.
- Every chunk has been sent, and this one is on fewer than a quarter as many of the origin's peers as the mean chunk.
  It probably went to a peer that does not upload.

Worker threads hash, read and write up to 4 chunks of a link at a time, so the event loop never waits for a disk. A
received chunk waits at most 20 ms for the rest of its batch. If one chunk of a batch fails, none is written.

## Limits

| Limit | Value |
|---|---|
| Links beyond which a node refuses new peers | 32; an origin 128 |
| Links that a node dials for its downloads | about 24 in all, and at least 1 per file |
| Chunks in flight, per direction | 2 per link; up to 8 while the node has fewer than 16 |
| Message, handshake message, payload | 260 KiB, 256 bytes, 1 MiB |
| Unfinished inbound handshakes | 256, for 10 s each |
| Link without a chunk, fetch without a chunk | 180 s, 120 s |
| Per tracker connection of a member | 1,024 files; 20 searches/s (burst 200); 1 report/min (burst 5) |
| Origin referrals, per file and tracker | 4/s (burst 8) |
| Concurrent audits per tracker | 16, of at most 90 s each |

## Placement

One coordinator at a time assigns blocks. It writes a heartbeat every 2 s, and another takes over after 8 s without one.
Each write is conditional on that heartbeat's revision, so a paused leader changes nothing when it wakes.

A **cell** is the set of gateways with one `cell` number, and the members assigned to them. Every model has a whole chain
in at least one cell. It is added to more cells while there are four members per hosted block, or two if that lets every
cell host every model. Below 1.5, duplicate chains are dissolved.

A member runs one block that fits its memory and disk. A new member goes to the first of these:

1. A block with no holder.
2. A block with one holder.
3. A block with two holders, if there are enough members for every block to have three.
4. The block with the most demand per core. Gateways report demand, and it is averaged over 20 s.

| Event | Response |
|---|---|
| A member has not renewed its lease for about 12 s | It is shown as offline. It is replaced only if its block has no other online holder. |
| It has been absent for 60 s | It no longer counts as a holder. It keeps its assignment for its return. |
| It is convicted, or its model is revoked | Its assignment is removed. |
| It is not admitted in 5 minutes plus 1 s per MiB of its block | It no longer counts as a holder. |
| A block has fewer than two holders | It takes a member from a block that has more than two. Likewise for three, where members suffice. |
| A model cannot be served at all | It takes second holders, if they complete its chain. |
| Demand shifts | Every 5 s, at most 1% of members move. Each is beyond those two or three holders, has held its block for 60 s, and leaves at most two thirds of the load per core that it goes to. |
| `replica_budget` is below 0.08 | Random members of a cell load extra blocks, until 12 have loaded each. |
| It is not, and every block can have three holders | Random members load one block of another model as a **standby**, if it fits, until five have loaded each. |

Gateways route to a member only after **admission**: it runs a seeded probe on the block, and a replica accepts the
output. A failed probe convicts nobody, and is repeated after 5 minutes.

## For programmers

`shardex.store.interface.Store` has three operations: `read`, a snapshot of keys and prefixes; `transact`, writes
conditional on key revisions; and `watch_prefixes`. `Table` adds typed rows and a local mirror, and `blob` adds large
values. Nothing uses etcd's leases, and no promise relies on a watch: a mirror applies a watched write only if it follows
the mirror's last one, and also polls every 2 s. On SQLite, mirrors poll every 0.2 s.

| Result of `transact` | Meaning |
|---|---|
| A revision | Applied exactly once, and durable. |
| `None` | A condition failed. The call had no effect and never will. |
| `UnavailableError`, after 5 s | Unknown: the call may have been applied, or may be applied later. |

The etcd client runs 16 reads and 16 transactions at once; further calls queue for up to 5 s more.
It sends an unanswered request to the next node every 0.42 s. A sequence key makes all copies but one
ineffective. Each client process leaves up to 16 such keys, of 35 bytes each, which a backup omits.

| Limit | Value |
|---|---|
| Transaction | 8 MiB; 1,024 writes; 1,024 conditions |
| Key | 1,024 printable characters |
| Blob | 256 MiB |

| Format | Version |
|---|---|
| SQLite schema | `user_version` 1 |
| Table row | One version byte, then MessagePack |
| Backup | `shardex backup 1\n`, the body's BLAKE3 digest, then a MessagePack map of keys to values |
| `store.json` | `"version": 1` |
