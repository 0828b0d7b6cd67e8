# Settlement in a child process

Who archives under load, and the benchmark's load, are superseded; see [ledger-format-4.md](ledger-format-4.md).

## Problem

At 6,000 members and 4,000 requests/s, one coordinator applied 50 to 100% of the 24,000 receipts/s, and queries were
refused once it was 20,000 batches behind ([scale.md](scale.md)). `benchmarks/ledger.py` could not show it: its settler has
a process to itself, and its one load process manages only 5 batches/s for each of 32 gateways.

`benchmarks/settlement.py` reproduces it in 90 s. It fills the logs with small batches, then lets a real coordinator catch up
while it renews 500 leases/s. A busy loop on each of its two cores stands in for a slow machine.

## Wrong guess: the arithmetic is too slow

I expected to need leaner decoding or partitioned books. Decoding and applying a receipt takes 3.1 us, which is 7% of a core
at the peak rate. Indexing it for a segment takes 2.5 us, and a round's settling and checkpoint 34 ms. The limits were:

- Four archiver threads built segments under the same GIL as the event loop, which has to win it back after each system call.
- Leases took about a third of the same core.
- A round ended at 16 MiB and was followed by a pause of 0.4 s, however large the backlog.

## Options

| Option | Verdict |
|---|---|
| A thread with its own event loop | Still one GIL. Not built. |
| A coordinator that takes no members, or a new role | One more service to provision, and small co-ops would need both. Not built. |
| A child process of every coordinator | Chosen. It costs about 55 MiB and 0.3 to 0.7 CPU s at start. |

The child needs nothing from its parent but the configuration: safety was already in the store's conditions. It builds
segments on its own loop, applies a backlog without pauses, and archives only when it has caught up. No stored format changed.

## Numbers

Three alternating runs each of `2f2fa7d` and `8481e3b`, in thousands of receipts/s. The changes were measured only together.

| Coordinator's two cores | Settled, before | After | Also archived, before | After | Lease p99, before | After |
|---|---|---|---|---|---|---|
| Halved, on a busy machine | 28, 32, 26 | 76, 73, 60 | 26, 27, 24 | 31, 32, 27 | 1.5 to 1.9 s | 0.21 to 0.22 s |
| Halved, on a quiet one | 35, 39, 35 | 89, 108, 106 | 30, 32, 30 | 38, 36, 36 | 1.2 to 1.4 s | 0.20 to 0.21 s |
| Whole, on another quiet one | 46, 47, 46 | 122, 122, 123 | 35, 36, 36 | 37, 38, 38 | 0.9 to 1.0 s | 0.21 s |

A renewal waits up to 0.2 s for the next shared read, so leases are no longer delayed at all. CPU per receipt did not change.
"Also archived" barely gained. It includes up to 5 s before the archiver's next turn in a run of 18 to 25 s, and the
archiver reads, builds, copies and commits in turn. Under a sustained peak another coordinator takes that work.

## Failures on the way

- A replica treated every connection with a coordinator as a tracker, and sent the child announcements that it could not
  decode, so no segment was stored. Nodes now use only the coordinators that they dialled. An end-to-end test found it; the
  benchmark did not, because its replica had no shard to announce.
- `bench inference` and the fault injector counted and signalled the children of store nodes only. Left like that, the
  settler's CPU would have vanished from the figures, and a paused coordinator would have kept settling.
- The parent and the child each have an `ArchiveHost` on one directory. A corrupt segment that the parent deletes is
  therefore noticed by the 15 s listing, not at once. Left.

## Memory

Coordinators had grown from 351 to 444 MiB in 25 minutes. In the ledger benchmark the settler alone moves between 120 and 240
MiB of heap over 8 minutes, drifting up while the members' 2,000 pending jobs accumulate. The books stop growing there, and
the buffers are bounded: 256 batches per reader and four segments of 8 MiB. At 6,000 members over 25 minutes, the parent now
went from 265 to 281 MiB and from 267 to 279, with most of it in the first minutes, and the settlers showed no trend. The
parent's last few MiB are unexplained. Heap trimming and the limit on malloc arenas (memory.md) came in the same period.
