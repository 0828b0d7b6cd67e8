# Store nodes: never trust a disk that the peers can replace

## Problem

Raft assumes that a disk keeps what it acknowledged. If A and B acknowledge a write, B returns with an old disk and A is
down, then B and C elect a leader that lacks the write, and nothing reports it. We reproduce this on etcd 3.4.23 in
`test_same_write_is_lost_without_the_guard`. A marker file cannot detect an old disk, because it is rolled back too.

## Options

1. **Start from the disk once both peers have a quorum; replace the member only after etcd's `tocommit is out of range`
   panic.** This was the prototype's plan, and its usual restart copies nothing. Rejected on paper, not run: the panic
   fires only if the old log is shorter than the commit index in the leader's heartbeat. An old log with a long
   uncommitted tail from an earlier term passes that check, and the node then commits the wrong entries. It also trusts a
   rotted database file, and needs a log message to be parsed.
2. **Always discard the disk when both peers have a quorum, and join under a new member ID.** Old, empty, rotted and
   intact disks take one path, so the rare path is the one that every restart exercises. With 128 MiB stored, three
   restarts were serving after 7.7, 2.3 and 2.4 s (`python -m benchmarks.store`, 3 cores). The peers serve meanwhile.
   The cost: from the discard until the copy ends, only two disks hold the data.

We chose 2.

Without a quorum, the node needs all three log positions, and only the two newest start. The prototype's rule is kept,
and `test_first_quorum_exists_and_needs_a_newest_log` enumerates every order of decisions. We added two conditions:
wait while a peer still believes that it leads, because it remembers what the damaged disk acknowledged; and wait while
both peers run, because they will form a quorum and the safer path then applies.

Bootstrap needs no separate command: three logs that never saw a leader prove that nothing was committed.

## What went wrong

- We guessed that a torn final record would fail to parse, so that the reader needed no checksum. A test that zeroed the
  tail of an entry showed that it parses: the zeros are inside the payload. The reader reported index 10 where etcd
  resumes at 9, which can rank the wrong log as newest. The standard library has no CRC-32C, and a Python loop over a
  64 MB file takes many seconds, so we check only records that contain a zeroed sector or end in a zero byte.
- The first version exited when etcd did. A partition during a join would then leave the node down, so it now returns
  to the guard.
- etcd's `--strict-reconfig-check` refuses to add a member until the others have been connected for 5 s. The guard's
  linearizable read on each peer is a stronger condition, so the flag is off.

Compaction needed no code: `--auto-compaction-retention=5s` accepts seconds.
