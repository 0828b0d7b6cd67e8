# Retrying an etcd transaction exactly once

## Problem

Losing the leader must stall commits for under 3 s. A request forwarded to a dead leader hangs until etcd's own timeout,
so the client has to send it again while the first copy may still be applied. A plain retry breaks the interface twice:

- The first copy is applied, the second fails its condition, and the caller gets `None` for a write that happened.
- An unconditional first copy arrives after the caller's next write, and overwrites it.

## Options

| Option | Why not |
|---|---|
| Raise `UnavailableError` whenever a retry fails its condition | Does not stop the late copy, and every failover becomes an error in every caller. |
| One marker key per transaction | Needs garbage collection with a time bound: 180,000 keys for ten minutes at 300 commits/s. |
| One sequence key per concurrent caller | Chosen. |

Each copy is a nested transaction, conditional on the sequence key's revision. The copy that runs writes its call ID and
outcome to the key, also when the caller's condition fails: otherwise a late copy could succeed after `None` was returned.
Every other copy reads the outcome. The cost is one small put per transaction, and up to 16 keys left per process.

Since copies are harmless, the client does not cancel a slow one. It adds another every 0.42 s and takes the first answer,
so a large write or a busy disk is not mistaken for a failure, as it would be with a 250 ms timeout per attempt.

## Numbers

`python -m benchmarks.store`, 3 cores for servers and clients, 8 writers of 20 kB at 20/s, etcd 3.4.23 with TLS:

| | |
|---|---|
| Commit, p50 / p99 | 5.8 / 18.5 ms (SQLite: 2.4 / 37.4 ms) |
| Longest commit after killing the leader | 1.33, 1.34, 1.34, 1.80, 2.26 s |
| Longest commit after pausing the leader | 1.68, 1.68, 1.68, 1.68, 2.10 s |

No commit failed or was repeated. The stall is etcd's election, 1 to 2 s, plus up to one resend interval. We kept the
default election timeout, because a busy disk alone stalls etcd for over 0.5 s.
