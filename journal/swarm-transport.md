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

The busiest thread is the source's event loop, at 78%, of which 57 points are in the kernel. `sendfile` would avoid a
copy, but would send bytes other than those that were hashed.
