# The cache's format and how it is tested

## Problem

After any crash the cache must hold only verified shards, a restarted member with 30 GiB must serve within 2 s, and
`cache verify` must work with no manifest and no co-op.

## Options

| Option | Outcome |
|---|---|
| An index of shards and received chunks, in SQLite or a bitmap file | Not built. It is a second source of truth, needs an fsync order against the data, and would have to be checked against the data anyway. |
| Hash everything at start-up | Not built. 30 GiB takes 5 s at the 6.7 GB/s that one core hashes, before any disk time, and does not replace hashing on read. |
| **Root and sizes in the file name; leaves in a file that is never trusted** | Chosen. The rename is the only commit point. A member with 30 GiB serves 0.48 s after it is killed, interpreter start included. |

Staged files are hashed in full after a restart, holes included, so resuming is slower than restarting when complete.

## Testing

SIGKILL leaves the page cache intact, so it cannot show a missing fsync. `tests/cache/simulated_disk.py` tracks what
has been synced, injects a crash or ENOSPC at each write of a download that also evicts, and builds disk images in which
every unsynced page and directory entry survives or not. It catches builds without the file fsync and without the
directory fsync. It also models Linux dropping dirty pages after a failed fsync, which is why a failed commit discards
the shard instead of retrying.

## Mistakes

- Deleting a shard cleared its leaves. A chunk still queued for that shard then failed verification, which would have
  banned and reported its honest source. Found by reading; a deleted shard now refuses writes with a blameless error.
- A streaming writer for publishing was built and removed: serving straight from the model directory needs no copy.
