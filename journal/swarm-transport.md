# Bulk transport and the cost of a byte

## Problem

One source should feed one member at twice libtorrent's rate and half its CPU, while only enrolled nodes are served and
path corruption convicts nobody. Figures are for 1 GiB shards on 8 cores of a busy 32-core guest; repeats differ by up
to 2x. CPU is that of both ends. `benchmarks/swarm/transfer_floor.py`, which only reads, hashes, sends, receives, hashes
and writes, costs 1.5 to 1.7 s/GiB on tmpfs.

## Each choice by itself

2 GiB to ext4 with fsync; three alternating rounds.

| Build | Seconds | CPU s/GiB |
|---|---|---|
| **Plain TCP with MACs, direct I/O, own worker pool** | **1.87, 1.70, 3.36** | **2.39, 2.18, 3.17** |
| Links inside mutual TLS (uvloop's) | 3.21, 5.21, 4.20 | 3.61, 5.16, 4.66 |
| Writes through the page cache | 3.39, 4.80, 4.85 | 4.00, 4.98, 5.70 |
| `run_in_executor` | 1.98, 3.24, 2.36 | 2.50, 3.26, 2.94 |
| Offers not striped across shards | 1.91, 3.39, 2.99 | 2.26, 3.04, 2.75 |
| libtorrent 2.0.15 | 4.11, 3.98, 4.51 | 5.19, 4.77, 5.58 |

**TLS** would put us level with libtorrent. Both ends hash every chunk anyway, so a MAC over the leaf hash
authenticates the payload for free, and separates "the path changed it" from "the source sent it". Identities still
come from a TLS handshake, through a ticket, so there is no key exchange of our own. The price is a second port and no
confidentiality for weights, which every member may download anyway.

**Direct I/O.** New page cache pages are very slow on this guest (3.6 CPU s/GiB for the floor's receiver on ext4), and a
shard's final fsync took 0.5 to 1.1 s. A shard that peers read should be in the page cache, so a shard is written
directly only until its first read. The cost is that loading then reads from the disk. Expect a smaller gain on bare
metal, or none: one thread writing 1 GiB into just-freed pages was faster buffered (0.8 to 0.9 s against 1.2 to 1.4 s), and
then loaded it in 1.0 to 1.1 s against 1.3 to 1.4 s.

**The worker pool** is within the noise in the table. On tmpfs with 4 GiB it took 2.45 and 2.79 s against 3.64 and
4.12 s, and in 100-member storms it used 59 CPU s/GiB against 61 and 63, though those finished 1 s later. A profile
showed a quarter of all samples in wake-ups and context switches.

## What did not help

| Tried, on tmpfs with 4 GiB | Result |
|---|---|
| Striping offers over 4 shards, because the kernel serializes writes to one file | 3.7 to 4.1 s against 3.9 to 4.0. Writes were not the limit. Removed. |
| One worker thread instead of three | 4.3 s against 3.9, for 8% less CPU |
| A window of 16 or 4 chunks instead of 8 | 3.5 and 3.4 s against 3.2 |
| `SO_RCVLOWAT` set to the rest of the chunk | 3.0 s against 3.2; not worth two system calls and a mode |
| Reno instead of the machine's BBR | 2.7 s against 3.2, but that is the operator's choice and wrong for real links |

The busiest thread was the source's event loop, at 78%, of which 57 points were in the kernel. `sendfile` would avoid a
copy, but would send bytes other than those that were hashed.

## Where the gap to the floor was

That build was 1.6 times as fast as libtorrent at 0.63 of its CPU, and cost twice the floor. `perf record -e cpu-clock -g`
on a 4 GiB transfer to ext4, with each sample of the two processes assigned by its stack:

| CPU s/GiB, both ends | 2f2fa7d | da6d98b |
|---|---|---|
| BLAKE3, twice | 0.61 | 0.47 |
| Three copies: from the page cache, into and out of the socket | 0.51 | 0.36 |
| The rest of TCP, with allocating and zeroing its pages | 0.60 | 0.43 |
| Direct writes | 0.42 | 0.07 |
| Python, uvloop and libc | 1.47 | 0.52 |
| Futexes (GIL, queues, locks) and epoll wake-ups | 0.66 | 0.20 |
| Opening files, and the rest of the kernel | 0.20 | 0.08 |
| Page faults | 0.00 | 0.01 |
| Total | 4.48 | 2.12 |

Both profiles are from 4 cores of a loaded host, and the first from a worse hour: the same hashing took 30% longer.
Page faults, allocation and the page cache, the first suspects, cost nothing. The gap was Python and wake-ups. The
protocol code took 0.6 to 0.9 ms per chunk and end, far more than its length suggests. The two processes slept 12 times
per chunk, and I attribute the cost to caches that are cold after each sleep and each 1 MiB copy; the guest has no
hardware counters to confirm that. So the remedy was fewer sleeps per chunk, not shorter code.

### Kept

2 GiB to ext4, on an otherwise idle 32-vCPU VM. The rows of each group alternated.

| Build | Seconds | CPU s/GiB |
|---|---|---|
| 2f2fa7d | 2.27, 2.19, 1.94 | 2.96, 2.99, 2.62 |
| **d31a85f: batches of 4, huge pages, one socket write per loop iteration** | **1.90, 1.72, 1.80** | **2.16, 2.01, 2.00** |
| The same with batches of 1 | 2.31, 2.02, 2.09 | 3.14, 2.79, 2.84 |
| The same without huge pages | 1.74, 1.82, 1.82 | 2.00, 2.11, 2.11 |
| libtorrent | 5.41, 3.57, 3.44 | 6.65, 4.67, 4.66 |
| libtorrent into files that were filled beforehand | 2.21, 2.22, 2.05 | 2.79, 2.86, 2.58 |
| | | |
| d31a85f | 1.80, 1.77, 2.07 | 2.13, 2.07, 2.38 |
| **62b6494: large socket writes release the GIL** | **1.56, 1.72, 1.84** | **1.91, 2.07, 2.24** |
| libtorrent | 6.13, 3.59, 3.58 | 7.54, 4.53, 4.83 |

- **Batches** are nearly the whole gain: 29% of the CPU. Four chunks share one task, one worker call, one `writev` and one
  `pwritev`. They sustain themselves: a finished batch frees four offers, which travel and are answered together.
- **One socket write per loop iteration** gains nothing alone (3.45 and 3.43 s/GiB against 3.62 and 3.45, loaded host),
  but without it the answers would arrive one at a time.
- **Huge pages** are within the noise end to end. In a bare loop, direct 1 MiB writes took 0.46 to 0.64 s/GiB and 0.07 to
  0.11 CPU s, against 0.56 to 0.89 and 0.13 to 0.15: this disk takes 254 segments per request, and 1 MiB is 256 small pages.
- **The GIL.** A trace showed reads of a batch taking 4.5 to 6.5 ms instead of 2 whenever they overlapped a socket write.
  uvloop holds the GIL during its first attempt to write, which batches had lengthened to 2 or 3 ms. Calling `os.writev`
  first gains 3 to 13% here, and 10 to 24% on the loaded host.

The price is in rate-limited storms, where batches hold one chunk and the extra loop iterations remain. With 60 joiners,
CPU rose from 79, 67 and 65 s/GiB to 82, 76 and 75, and by 5% in one pair of simultaneous runs; these builds also differ
outside the swarm. Completion times did not change.

### Rejected

On 4 cores of the loaded host. `experiments/swarm/` has most of the code.

| Tried | Result |
|---|---|
| Batching inside the worker pool, with one task and one disk write per chunk | 2.6 to 2.7 s/GiB against 2.1 to 2.4. The member still slept 5.7 times per chunk, in direct writes and on the shard's lock. |
| `SO_RCVLOWAT`, again | 2.47, 2.37, 2.46 s/GiB against 2.39, 2.33, 2.42 without |
| Two worker threads | 2.42, 2.42, 2.22 s/GiB against 2.47, 2.37, 2.46, and no faster |
| Writing new offers before the next batch | 2.29, 2.21, 2.50 s against 2.13, 2.18, 2.05 |
| A window of 16 chunks | 1.94, 2.15, 2.02 s against the same, for 14 MiB more; with batches of 8, 11% less CPU. Released nodes would close such a link. |
| `fallocate` and three concurrent writers, in the bare loop only | 0.29 to 0.37 s/GiB against 0.38 to 0.47 with 4 MiB writes. Not built: it needs a finer lock, and the disk was busy only 60% of the time. |

What remains is 1.3 s/GiB of hashing, copying and TCP, which the floor has too, and 0.8 of Python, wake-ups and small system
calls. No stage is busy more than about 60% of the time, so the rate is now limited by the latency of two batches in flight.

## Many small shards

512 shards of 1 MiB in 64 KiB chunks, to ext4: 5.5, 5.9 and 5.8 s before, and 3.9, 4.3 and 4.1 s with batches. I expected
the two fsyncs per shard to be the limit and planned a group commit, but the file was durable within 0.01 s of its last
chunk in every run. The cost is per chunk.
