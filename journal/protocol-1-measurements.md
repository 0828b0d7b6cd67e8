# Measurements with chain protocol 1

**Partly superseded** by [protocol-2](protocol-2.md).

The figures that the manual gave before protocol 2 and the compiled kernels.

## Performance

Figures from one machine, with their commands and every missed target. Scale covers separate machines,
Detection the audits, and Benchmarking the workloads and the two on-time rules.

### Chat lengths on 10 cores

```sh
python benchmarks/inference.py full:7:600 --check-fraction 0.1 \
    -- --standin-count 12 --members 235 --gateways 4 --store etcd --behavior 2:skip=0.05
```

A new co-op sustains 7 `full` requests/s on 10 cores of a shared VM: 99.95% are on time, the
oldest check is 5.4 s old, and a gateway peaks at 151 MiB. A request costs 949 CPU ms, which **misses** the target of 250.
This is one run of commit `561b706`, with chain protocol 1; higher rates were not tried.

### Inference on 32 cores

```sh
python benchmarks/inference.py PHASE... --check-fraction 0.005 \
    -- --standin-count 40 --members 750 --gateways 12 --store etcd --behavior 8:skip=0.05
```

One 32-vCPU AMD EPYC VM runs the whole co-op and the load generator: 40 `tiny` models, 750 members of which 8 cheat,
TLS, durable receipts, and replica checks on 8% of jobs. It uses Debian's Python 3.11 and OpenBLAS's AVX-512 kernels.
0.3 to 0.5% of the answers are checked; none from an honest chain was wrong, and no honest member was convicted. The host
has other tenants, which move CPU time by 20% and tail latency by a factor of 2 between identical runs.

#### Against the baseline

Three alternating runs of tag `baseline` and commit `2978a4d`. The co-op is new, so
probation doubles the number of checks in the first three rows.

| Phase | On time/s, baseline | Now | First token p99, baseline | Now | CPU ms per request, baseline | Now |
|---|---|---|---|---|---|---|
| `short:1000:5` | 998 to 1,000 | 1,000 | 0.31 to 0.82 s | 0.19 to 0.47 s | 23 to 25 | 15 to 18 |
| `short:2000:15` | 1,403 to 2,000 | 2,000 | 0.47 to 5.6 s | 0.16 to 0.39 s | 13 to 14 | 7.7 to 8.3 |
| `medium:250:15` | 250 | 250 | 0.85 to 1.0 s | 0.14 to 0.24 s | 138 to 140 | 79 to 93 |
| `full:15:12` | 15 | 15 | 0.47 to 1.0 s | 0.23 to 0.41 s | 890 to 1,310 | 1,000 to 1,350 |

#### Against the targets

Each sequence ran in three new co-ops: A at commit `2978a4d`, and B at `0fcc582`. A rate such as `3x` is a multiple of that run's
peak. Rows are from A unless stated.

```
A: short:1500:15 medium:600:25 short:5500:30 OVERLOAD short:0.8x:16:kill
B: short:1500:8 medium:600:25 medium:600:25 short:5800:30 PAUSES OVERLOAD medium:700:25
OVERLOAD: short:0.8x+3x+0.8x:3+30+12
PAUSES: short:0.8x:16:pause lift, six times
```

| Measure | Result | Target |
|---|---|---|
| On time for 10 minutes (`short:2050:600`, one run) | 2,048/s, 99.89%; 99.70% by the strict rule | 2,000/s, met |
| First token in that run | p50 51 ms, p99 121 ms | p99 250 ms, met |
| Peak on-time rate, over 30 s | 4,876, 3,720 and 4,293/s; B: 4,516, 4,161 and 3,534/s | toward 4,000, reached in 4 of 6 |
| CPU per `short` request at saturation | 5.8, 7.5 and 6.8 ms | 10 ms, met |
| CPU per `medium` request at saturation, in B's second and last phases | 83 to 86 ms, and 61 to 67 ms at 595 to 639/s | 100 ms, met |
| The same in a co-op's first `medium` phase | 88, 84 and 85 ms; B: 134, 120 and 117 ms | **missed** in 3 of 6 |
| A tenth of the members killed | 99.9, 100 and 100% on time | 99%, met |
| A tenth of the members paused, in B | At least 99.9% on time in 17 phases, and 97.5% in one | 99%, **missed** in 1 of 18 |
| The same in co-ops that had served only `short` (`fd84bcc`) | 62.9 to 100%; median 98.0% | **missed** in 6 of 9 |
| 3x overload for 30 s | 99, 121 and 89% of the peak; B: 83, 103 and 112%. None late, the rest refused | 90%, **missed** in 2 of 6 |
| Recovery, until every second is 99% on time | 1 s in all six | 5 s, met |
| An idle member | 17 MiB PSS | 40 MiB, met |
| Start-up | 23 to 28 s | |

##### What limits the misses

**Overload: the cost of a refusal.** A refusal takes 0.2 ms in the load generator, which shares the cores, and 0.12 to 0.17 ms in
a gateway. With two refusals per served request, that leaves 87 to 89% of the peak, and larger batches regain some. The host's speed also
changes between the two phases, which are about three minutes apart in B. The journal has the designs that were tried.

**A young co-op: the VM's memory.** This VM gets its memory from the host on first use. After a burst of about 2 GiB, it gets only 300 to
500 MiB/s, and page faults then occupy up to 24 cores. KV caches and evidence grow faster than that when `medium` starts, which takes about
10 GiB, and when load moves to other members. A young co-op's first 16 s at 3,200 `short` requests/s were only 68 and 74% on time without any
fault. The guest kernel reuses freed pages, so in B's paused phases it took only 1.5 to 2.1 cores.

**The one missed pause in B: CPU.** A request took 7.45 ms in it, so the co-op and the load generator needed 28 of the 32 cores on average,
which leaves little for a backlog. In alternation with B, `0b267fe` missed 8 of 18 phases, and made 7,819 requests late instead of 376.
The journal has every phase and the designs that were tried.

##### Other loads

Admission control sheds longer requests less well than `short` ones. In a co-op's first `medium` phase, 1 to 34% of the admitted requests
were late. On `full` at 2.5 times the capacity of 8 cores, 11 requests/s were on time and as many were late.

With `--set relay_all_edges=true`, `short:2000:12` gives 1,802/s on time at 15.6 ms per request.

Memory is flat in one 30-minute run of 100 `short` requests/s, all on time, on 4 cores at `2c6d541`:
`python -m benchmarks.memory_soak -- --standin-count 3 --members 45 --gateways 2 --store etcd`. Cells are PSS in MiB (anonymous
RSS, mean of three minutes). The journal has the bounds.

| Minute | Member | Gateway | Coordinator with its settler | Replica | Store node |
|---|---|---|---|---|---|
| 6 | 18.2 (30.0) | 60.3 (58.1) | 61.5 (57.5) | 48.5 (48.2) | 204 (167) |
| 15 | 18.4 (30.2) | 62.8 (58.5) | 63.1 (58.1) | 50.0 (48.9) | 207 (182) |
| 30 | 18.4 (30.3) | 61.0 (58.6) | 61.6 (58.4) | 50.4 (48.8) | 211 (178) |
| Anonymous RSS, MiB per minute from minute 15 | 0.005 ± 0.004 | 0.00 ± 0.01 | 0.00 ± 0.01 | -0.01 ± 0.02 | -0.7 ± 0.3 |

#### Where a request's CPU goes

`short` is the 10-minute run, and `medium` the median run at 250/s of a version near `3aaa1e8`. The floors use the warm figures under Kernels below.

| Part | `short`, ms | Floor | `medium`, ms | Floor |
|---|---|---|---|---|
| Members | 4.0 | 1.4: a replay of six jobs, and six signatures | 70 | 12: a prefill, and 63 steps in batches of 16 |
| Gateways | 2.6 | 1.1: six signature checks, and HTTP | 17 | 4.5: the same, with 64 socket writes |
| Replicas, store and coordinators | 0.8 | 0.1: judging 8% of jobs | 9 | 0.5 |
| Total | 7.4 | 2.6 | 96 | 17 |

The load generator takes another 0.25 ms per `short` request, so 4,000 requests/s on 32 vCPUs need
7.7 ms or less. The gap to the floor is cache misses. With 23 members per core, a member that wakes up spends about 0.9 ms on any
batch and 0.09 ms on each step in it. The 384 steps of a `medium` request therefore take 35 ms before any wake-up, and the
deadline of 200 ms per token bounds how long a batch can wait to grow. The journal has these
measurements and the designs that were tried.

### Against llama.cpp RPC and Petals

`python -m benchmarks.peers.compare` (set-up), at commit `2c6d541`. All processes of each
system share the same 6 cores of a 32-core AMD EPYC VM, with 0 to 16 of its other cores busy. Float32, 8-token prompts, 64
decoded tokens, Debian's Python 3.11, OpenBLAS's AVX-512 kernels. The co-op is measured through two gateways' HTTP API with
default safety and no cheaters, and every answer is checked. Cells are the median and range of three alternating runs.

| Model | Measure | shardex | llama.cpp, 1 thread | Gain | llama.cpp, best thread count | Gain |
|---|---|---|---|---|---|---|
| `small`, 6 members | First token, ms | 7.8 (7.2-10.3) | 11.6 (10.3-11.9) | 1.5x | 8.5 (6.5-9.9) | 1.1x |
| | One stream, tokens/s | 212 (162-266) | 145 (128-177) | 1.5x | 143 (135-195) | 1.5x |
| | 16 streams, tokens/s | 2,263 (2,034-2,288) | 1,148 (997-1,237) | 1.97x | 1,697 (1,581-2,245) | 1.3x |
| SmolLM2-135M, 4 members | First token, ms | 36 (33-38) | 61 (52-66) | 1.7x | 24 (22-24) | 0.7x |
| | One stream, tokens/s | 33 (33-34) | 33 (32-37) | 1.0x | 50 (48-54) | 0.6x |
| | 16 streams, tokens/s | 248 (228-260) | 171 (165-186) | 1.5x | 588 (569-620) | 0.4x |
| The same, `max_cores=4` | First token, ms | 29 (27-50) | | | 24 (22-24) | 0.8x |
| | One stream, tokens/s | 52 (41-58) | | | 50 (48-54) | 1.0x |

The target of 2x is **missed** in every row. The best thread count per server is 3 for `small` and 5 for SmolLM2.

| Model | shardex, requests/s | Petals | Gain | Target |
|---|---|---|---|---|
| `small` | 1,330 (1,215-1,392) | 62 (57-70) | 21.6x | 20x, met |
| SmolLM2-135M | 192 (188-202) | 17.9 (12.4-19.0) | 11x | 5x, met |

The `small` row is six alternating runs, whose pairs gave 19.1x to 22.6x; two were below 20x. A `small` request costs 2.3 CPU ms in
the members (their matrix products alone need 0.85), 1.15 in the gateways, 0.3 in the replica and 0.15 in the client and the
coordinator. The cores are idle for another 0.4 ms.

What limits the missed llama.cpp rows, measured at `3aaa1e8` on a slower host:

| Row | Measured limit |
|---|---|
| SmolLM2, first token and one stream | Each step reads 540 MB of weights. Reading them and nothing else takes 22 to 31 ms on one core, and 12 to 14 ms on six. Twice llama.cpp allows 24 ms per token against one thread, and 12 ms against four. A token spends 4 ms between members. |
| SmolLM2, 16 streams | Four batches each read the weights, which takes at least 46 to 57 ms, or 280 to 350 tokens/s; the members are 73 to 87% busy. llama.cpp's threads share one read. |
| `small` | A token of 11.7 ms was 7.2 ms of arithmetic, and 4.4 ms in seven hops between processes that wake on idle cores. A first token of 17.7 ms was 8.3 and 9.3 ms, with HTTP, tickets and signatures. Either part alone takes most of the 5 to 8 ms that 2x allows. |

16-bit weights and other matrix libraries did not close the gap (journal).

### Kernels and checks

`python -m benchmarks.kernels MODEL_DIRECTORY --block-count N`: one core of the same busy VM, all blocks in one process.
Milliseconds for one step through the whole model; the median of three runs, which differ by up to 1.7 times.

| Model | Decode, 1 stream | 8 | 16 | Prefill, 8 tokens | 128 | 1,024 |
|---|---|---|---|---|---|---|
| `tiny`, 6 blocks | 0.32 | 1.1 | 2.1 | 0.39 | 3.4 | 38 |
| `small`, 6 blocks | 4.5 | 6.6 | 9.3 | 6.5 | 23 | 227 |
| SmolLM2-135M, 4 blocks | 38 | 42 | 59 | 34 | 219 | 2,035 |

When 40 members share a core, every step starts with cold caches. Microseconds for one `tiny` block, from three runs of
`python -m benchmarks.cold_steps --process-count 40`:

| Operation | µs | Its bare matrix products |
|---|---|---|
| One decode step | 357-398 | 117-138 |
| A 24-token prefill | 557-651 | 256-311 |
| A `short` batch: 2 such prefills and 6 decode steps | 974-1,109 | |
| A `medium` batch: 4 decode steps after 190 positions | 564-638 | |
| Replay of 27 positions | 569-661 | |
| Replay of 191 positions | 1,708-1,990 | |

With `--checks`, milliseconds for all 6 jobs of a `tiny` request, with warm caches:

| Workload | Replay | Compare with a screen | Judge: pass | Escalate and acquit | Convict garbage |
|---|---|---|---|---|---|
| `short` | 1.2 | 0.24 | 1.6 | 14 | 34 |
| `medium` | 6.9 | 0.64 | 6.5 | 94 | 54 |

Screening 10% of jobs therefore takes 0.14 ms of arithmetic per `short` request and 0.75 ms per `medium` one.

### Shard transfer

One process per node on loopback. Every run ended with all honest caches verified and no honest source convicted.
libtorrent is 2.0.15 with v2 torrents and tuned settings, run alternately on the same cores and storage, with its files
fsynced: `benchmarks/swarm/libtorrent_storm.py` takes the same size options as `shardex bench storm`.

#### One source to one member

`shardex bench storm --joiners 1 --shards 2 --shard-bytes 1073741824`, into new ext4 files on an otherwise idle 32-vCPU
VM. CPU is that of both ends.

| Program | Seconds | CPU s/GiB |
|---|---|---|
| shardex | 1.56, 1.72, 1.84 | 1.91, 2.07, 2.24 |
| libtorrent | 6.13, 3.59, 3.58 | 7.54, 4.53, 4.83 |

By the medians that is 2.1 times libtorrent's rate at 0.43 of its CPU; the last pair gave 1.95x. So the target of 2x at
half the CPU is met when both write new files.

Much of libtorrent's cost on this VM is new page cache, which shardex bypasses. Into files that were zero-filled
beforehand, untimed (`--preallocate`, on another VM of the same kind), it took 2.05 to 2.22 s and 2.6 to 2.9 CPU s/GiB.
Against that the gain is 1.25x at 0.75 of the CPU, and the target is **missed**: half of that CPU, 1.3 to 1.45 s/GiB, is
less than a transfer with no protocol takes.

| Where shardex's CPU goes (`perf`, 4 busy cores) | s/GiB |
|---|---|
| Hashing, once at each end | 0.47 |
| Copies: from the page cache, into and out of the socket | 0.36 |
| The rest of TCP | 0.43 |
| Direct writes | 0.07 |
| Python, uvloop and libc | 0.52 |
| Thread wake-ups, and the rest of the kernel | 0.29 |

`benchmarks/swarm/transfer_floor.py DIRECTORY` reads, hashes, sends and writes with no protocol: 1.5 to 1.7 CPU s/GiB on tmpfs.

| One member, on 4 busy cores | Seconds | Peak RSS | Durable after the last chunk | Serving after SIGKILL |
|---|---|---|---|---|
| 30 shards of 1 GiB, tmpfs | 89.4, 34.6, 32.5 | 59 MiB | under 0.01 s (first run) | 0.25 s (first run) |
| 512 shards of 1 MiB in 64 KiB chunks, ext4 | 3.9, 4.3, 4.1 | not recorded | 0.01 s | 0.4 to 0.7 s |

#### Storms

On tmpfs, with 4 cores for 16 members and 32 for 500. The targets, 1.15 and 1.3 times the bound, 1.6 with faults, and 1.5
origin copies, are met. "Faults" are 25 tampering members, 25 stalling ones, 50 crashes, and killing the origin once the
honest members together hold one copy. The bound counts the origin's uplink only until then.

| Storm | Bound, s | Last member, s | Last / bound | Origin copies | Origin lost at, s |
|---|---|---|---|---|---|
| 16 members, 512 MiB, 25 MiB/s | 20.48 | 20.74, 20.86, 20.76 | 1.01 to 1.02 | 1.00 to 1.01 | |
| The same with libtorrent, super-seeding | 20.48 | 33.1, 32.7, 32.9 | 1.60 to 1.62 | 1.03 to 1.04 | |
| 500 members, 30 x 1 MiB, 0.5 MiB/s (one run) | 60 | 62.5 | 1.04 | 1.02 | |
| The same with faults (one run) | 60 | 70.0 | 1.17 | 1.11 | 67.3 |
| The same with faults and a 5 MiB/s origin, seeds 0 to 2 | 59.6 to 59.7 | 67.0, 65.9, 66.1 | 1.10 to 1.12 | 1.10 to 1.17 | 14.1, 17.9, 13.2 |

```sh
shardex bench storm --joiners 16 --shards 4 --shard-bytes 134217728 --upload-bytes-per-s 26214400
shardex bench storm --joiners 500 --shards 30 --shard-bytes 1048576 --upload-bytes-per-s 524288 \
    --tampering 25 --stalling 25 --crashes 50 --lose-origin --origin-upload-bytes-per-s 5242880
```

All 25 tamperers were convicted in each run. The 500 processes use about 12 cores. On 8 busy cores, version 0.1.0 took up
to 1.8 times the bound, or 2.4 with faults. scale.md has the storm on separate machines.

#### Inference during a storm

`benchmarks/swarm/inference_during_storm.sh DIR 500`, on 32 cores: 4 `tiny` models on 544 members, 500 of which fetch
30 MiB each at 0.5 MiB/s, under 100 `short` requests/s. At that rate only a few of them serve requests at any moment.

| Run | On time during the storm | First-token p99, before and during | Per-token p99, before and during | Last / bound |
|---|---|---|---|---|
| 1 | 5,500 of 5,500 | 36, 47 ms | 97, 109 ms | 1.04 |
| 2 | 5,500 of 5,500 | 38, 25 ms | 97, 104 ms | 1.04 |

### Publishing and fetching

A synthetic bfloat16 model with Llama 3 8B's layers, in tmpfs. The other cores of the 32-core machine were busy. Times
include process start-up; each cell lists all runs, which alternated.

```sh
python benchmarks/publishing.py --directory /dev/shm/model --size-gib 30 --libtorrent-python VENV/bin/python
```

| 30.08 GiB | Check, hash and sign | libtorrent 2.0.15, v2 torrent | Ratio | Peak RSS |
|---|---|---|---|---|
| 4 cores | 14.6, 11.6, 14.1 s | 31.5, 31.7, 31.8 s | 2.2 to 2.7 | 55 MiB |
| 1 core, version 0.1.0 | 12.4, 10.9, 13.8 s | 30.6, 33.3, 33.0 s | 2.4 to 3.1 | 55 MiB |

libtorrent used one core in both rows. The whole commands also move the bytes: `shardex publish` hashes the model, then
returns once a replica holds it. Here the command and the co-op share 4 cores (`--co-op-directory DIR`).

| Model | Destination | `shardex publish` | `shardex fetch` | Peak RSS |
|---|---|---|---|---|
| 4.08 GiB | ext4 | 8.0, 6.2, 5.9 s | 6.0, 4.9, 5.0 s | 119 MiB |
| 4.08 GiB | tmpfs | 5.7, 8.2, 7.4 s | 5.0, 5.3, 6.0 s | 114 MiB |
| 30.08 GiB | tmpfs | 76 s (one run) | not run | 123 MiB |

### HTTP layer, queries and commands

Measured on 2 cores of a 32-core VM that was running other benchmarks; client and server share the 2 cores.

`python -m benchmarks.http_layer --workload NAME --rate N --duration-s 5` streams completions from an engine that computes
nothing and yields a token every 5 ms. Ranges span three runs. Each token takes one socket write.

| Workload, requests/s | Server CPU ms per request | Load generator CPU ms per request | On time |
|---|---|---|---|
| `short`, 1,000 | 0.66-0.75 | 0.65-0.71 | 100% |
| `medium`, 150 | 4.0-4.3 | 3.7-4.0 | 100% |

`python -m benchmarks.queries --cluster FILE`: 48 members, 4 `tiny` models, SQLite, about 13,000 recorded jobs, no other
load on the co-op, 9 runs each.

| Operation | Median ms | Slowest ms |
|---|---|---|
| Chat, 19 + 16 tokens, 4 blocks | 40 | 44 |
| The same with `"verification": "full"` | 53 | 63 |
| Chat, 417 + 16 tokens | 57 | 84 |
| The same with `"verification": "full"` | 93 | 122 |
| `GET /v1/models` | 1.6 | 1.9 |
| `GET /v1/members`, `/v1/audits`, `/v1/balance`, `/v1/balances`, `/v1/ledger` | 3.6-4.4 | 5.7 |
| `GET /v1/requests/{id}` | 4.9 | 15 |
| `GET /v1/status` | 7.5 | 9.6 |
| `shardex status`, `balance`, `chat`; nearly all of it is starting Python and importing libraries. A separate run, with no recorded jobs. | 650-720 | 910 |

With 6,000 synthetic members in the registry and an empty ledger (`--members 6000`), `/v1/members` takes 20 ms (slowest
74) and `/v1/status` 12 ms (slowest 20).

`shardex demo` takes 4.7 to 8.3 s on 2 cores (six runs).

### Control plane

The first two rows are from 3 cores of a busy machine. The others are from a virtual machine of 8 cores, at `3aaa1e8`.

| Measure | Result | Command |
|---|---|---|
| Start-up of 750 members and 40 `tiny` models on 3 cores | 52, 59 and 60 s | `shardex up --members 750 --standin-count 40 --gateways 2` |
| An idle member | 14 MiB PSS when `up` forks it, 27 MiB as its own interpreter; 0.03% of a core | the same |
| Revoking a signer with 58,830 shards on 161 members: slowest connected member (target 2 s) | 0.17, 0.22 and 0.14 s | `python -m benchmarks.revocation` |
| The same, a cut-off member (target 25 s) | 17.0, 18.6 and 16.8 s | the same |
| Another model meanwhile | 0 of 986 requests failed; the slowest took 0.60, 0.43 and 0.47 s | the same |
| Two coordinators with 6,000 simulated members, on etcd | 16% and 22% of a core; 260 MiB each; both without the settler process | `python -m benchmarks.control_plane --ramp-s 140` |
| A revocation reaches all 6,000 | 0.7 s | the same |
| One coordinator killed, restarted, and the other paused | no lease lost; the survivor uses 23 to 33% of a core; all reconnect in 23 s | the same |
| 2,000 simulated members dial at once, until all have a lease | 16.5 s | `python -m benchmarks.control_plane --members 2000 --join-only` |

The shards in the revocation test are 2,688 bytes each; on 4 busy cores, it delayed the other model by up to 2.7 s.
Simulated members hold real TLS connections and leases, but load
no block. Their rows are one run each.

### Ledger

On virtual machines of 8 AMD EPYC cores, at `3aaa1e8` with the archiver of `9ab7194`.

`python -m benchmarks.ledger`: open-loop requests of six receipts, 12% of them checked. The writers, the load generator,
the settler, two archive copies and the store share the machine and one disk. Each row is one run, and fails unless the
members' credit equals the acknowledged credit. No request was refused.

| Store, gateways, members | Options | Receipts/s | Commit p50 / p99 | Longest settlement lag | CPU per receipt: writers with load generator, settler, etcd |
|---|---|---|---|---|---|
| SQLite, 1, 8 | `--rate 300 --members 8 --gateways 1 --duration-s 10` | 300 | 45 / 101 ms | 0.2 s | 155, 41 us |
| SQLite, 8, 6,000 | | 25,000 | 80 / 210 ms | 1.6 s | 29, 12 us |
| etcd, 10, 750 | `--store etcd --rate 15000 --gateways 10 --members 750` | 15,000 | 73 / 144 ms | 0.9 s | 31, 15, 51 us |
| etcd, 32, 6,000 | `--store etcd --gateways 32` | 25,000 | 104 / 292 ms | 2.0 s | 36, 16, 51 us |
| etcd, 32, 6,000 | `--store etcd --rate 12500 --gateways 32 --accounts 2000` | 12,500 | 84 / 258 ms | 1.8 s | 77, 20, 128 us |

`taskset -c 0-5 python -m benchmarks.settlement --coordinator-cpus 6 7 --competitors 1`: one coordinator catches up on the
logs of 32 gateways and 6,000 members while it renews 500 leases/s. A busy loop halves each of its two cores. 4,000 `short`
requests/s are 24,000 receipts/s.

| Three runs | Without the payer index | On a busier machine, `8481e3b` | There, version 0.1.0 |
|---|---|---|---|
| Receipts/s settled | 89,000 to 104,000 | 60,000 to 76,000 | 26,000 to 32,000 |
| Receipts/s settled and archived | 33,000 to 35,000 | 27,000 to 32,000 | 24,000 to 27,000 |
| Lease renewal, p99; up to 200 ms is the wait for a shared read | 204 ms | 208 to 215 ms | 1,483 to 1,860 ms |

The payer index adds about 3 us per receipt to the settler. `journal/refunds.md` has the times from conviction to refund.

The queries below are from version 0.1.0 on 2 busy cores, after the first row's run and after `--duration-s 620`.

| Query (`LedgerReader`, SQLite), median / maximum | 2,880 receipts, 8 members | 15.5 million receipts, 6,000 members |
|---|---|---|
| A random request by ID | 2.7 / 7.7 ms | 7.4 / 71 ms |
| All members | 1.2 / 4.7 ms | 68 / 192 ms |
| Conservation check | 1.0 / 5.8 ms | 197 / 199 ms |
| A member's latest 1,000 tainted requests | 20 / 26 ms | 3.3 / 3.6 s |
| Checkpoint size | 3.9 kB | 1.7 MB |

### Store

`python -m benchmarks.store`: 8 writers, each committing 20 kB 20 times a second; servers and clients on 3 cores and one
disk; etcd 3.4.23 with TLS.

| Measure | SQLite | etcd, 3 nodes |
|---|---|---|
| Commit, p50 / p99 | 2.4 / 37 ms | 5.8 / 19 ms |
| Longest commit after the leader is killed, 5 runs | | 1.3 to 2.3 s |
| Longest commit after the leader is paused, 5 runs | | 1.7 to 2.1 s |
| A restarted node serves again, 128 MiB stored, 3 runs | | 2.3 to 7.7 s |

### Faults

`shardex faults run --concurrency 1 --honest --members 18 --kind kill --kind pause --kind partition --fault-count 30 --role ROLE`,
at `136933d`: two `tiny` models, etcd, 20 requests/s, everything on 3 cores. Requests are counted once for each fault that they overlap.

| Fault | Count | Requests open meanwhile | Failed | Longest time without a completion |
|---|---|---|---|---|
| A member is killed, paused or cut off | 30 | 5,201 | 0 | 0.4 s |
| The store's leader is killed, paused or cut off | 22 | 4,177 | 0 | 2.2 s |
| Another store node | 8 | 1,420 | 0 | 0.4 s |
| A gateway is killed | 10 | 1,285 | 9, all on that gateway | 0.3 s |
| A gateway is paused or cut off | 20 | 4,319 | 960, each on a gateway within 5 s of its own fault | 2.5 s |

A gateway that is cut off from the co-op but not from its clients refuses the new requests that reach it. A cut-off node
last used a revoked manifest 16 s after the revocation.

## Scale

Figures from co-ops on separate machines, and estimates for larger ones. performance.md covers one
machine. Each figure is one run unless a range is given, and ran at `6549ec1` unless another commit is named.

6,000 members serve 2,000 on-time `short` requests/s for 25 minutes and 4,000 for one, and every promise holds through
losses at that peak. Some honest members are supervised or fined, mostly after a crash.

### Method

The co-op is built with the commands of the operator guide, with default safety and
`--replica-budget 0.005`. It serves 40 `tiny` models.

| Role | Processes | Machines × cores |
|---|---|---|
| member | 6,000, by `join-many`; half outbound-only, 60 with `skip=0.05`, drift 1e-6 | 24 × 8 |
| gateway | 32, in 8 cells | 8 × 8 |
| store | 3 | 3 × 4 |
| coordinator | 3 | 3 × 2 |
| replica | 6 | 2 × 4 |
| load generator | 5 to 7 | 1 × 8 |

- The machines are virtual, on AMD EPYC, with 4 GiB per core. Their speeds differ, by up to a factor of 2. In each `short`
  run, the worst member machine had 41 to 60% steal time. Python is Debian's CPython 3.11.2; the runs at `3aaa1e8` used
  3.11.7, built without PGO, and screened 12% of jobs instead of 10%.
- Traffic passes through tunnels, with 60,000-byte packets and round trips of at least 3 ms. The CPU figures count only the
  co-op's processes. At `3aaa1e8`, the tunnels and other system work added 50 to 70%.
- **Churn:** each minute 1% of the members leave, half by SIGKILL and half by SIGTERM, and return after 30 s.
- **40 ms** means three member sites and one site for all other roles, with that round trip between any two.

Within two minutes of the services' start, all 6,000 members are admitted and every block has its screeners. Until a block
has nine loaders, replicas check 8% of its jobs, which exceeds the budget. So the runs begin after that, and after a warm-up
of 10 s at 1,000 requests/s.

One co-op served all the runs at `6549ec1`, starting with the 25 minutes; 120 more cheaters then replaced the convicted ones.
The runs at `3a6d6a7` used a new co-op on fewer cores: 20 × 8 for members, 8 × 6 for gateways and 2 × 2 for replicas.

### Throughput

```sh
shardex bench inference --rate 2000 --duration-s 1500 --clients 5 --check-fraction 0.02 --network-s-per-token 0.14
shardex bench inference --rate 4000 --duration-s 60 --clients 7 --check-fraction 0.02 --network-s-per-token 0.14
```

`cluster.json` lists the cheaters. On one site, omit `--network-s-per-token`.

| `short` | Sites | On time | Strict rule | Late | Refused | First token p50 / p99 | Random replica checks |
|---|---|---|---|---|---|---|---|
| 2,000/s for 25 min | 40 ms | 99.96% | 95.5% | 942 | 290 | 188 / 464 ms | 0.36% |
| 4,000/s for 60 s | 40 ms | 99.92% | 96.3% | 179 | 0 | 201 / 559 ms | 0.34% |
| 4,000/s for 60 s | one | 99.65% | 92.0% | 428 | 409 | 96 / 657 ms | 0.37% |
| 2,000/s for 60 s, with 35 models and 7 cheaters | one | 99.62% | 89.3% | 449 | 0 | 99 / 650 ms | 0.36% |

benchmarking.md defines the two rules. No request failed. 2% of the answers were checked: none
from an honest chain was wrong, and 16 from cheaters that were not yet convicted were.

25 minutes on one site ran only at `3aaa1e8`, on other machines: all but 8 of 3,000,000 requests were on time, and the first
token's p50 / p99 was 43 / 164 ms.

| After 25 minutes with 40 ms | |
|---|---|
| Cheaters convicted; honest members | 60 of 60, 14 of them in the warm-up; 0 |
| Jobs from a cheater's first skip, by its own log: median / maximum | 39 / 705 |
| Screens; escalations, of 18 million jobs | 10.4%; 144 |
| Oldest unresolved check, sampled every 10 s | 7.0 s; a check waits up to 4 s for its batch |
| Longest settlement lag, sampled every second | 3 s |
| Credit settled; conserved | 41%; yes |
| Leases expired | 0 |
| CPU ms per request | 20.9 |

After all the runs, 177 of the 180 cheaters were convicted, within 1,168 jobs of their first skip. The other three had run at
most 672 jobs.

| Mean RSS in MiB, in minute | 1 | 9 | 17 | 25 |
|---|---|---|---|---|
| Member, with the pages that it shares | 47 | 49 | 50 | 50 |
| Gateway | 196 | 240 | 247 | 250 |
| Coordinator, with 4,000 connections | 262 | 268 | 271 | 276 |
| Its settler; the highest sample is 311 | 73 | 73 | 75 | 77 |
| etcd | 482 | 584 | 573 | 624 |

#### Honest members

None of the 5,940 was convicted.

| After | Supervised | Of those, never killed | Fined members | Credit owed + collected | Share of all earnings | Largest share for one member |
|---|---|---|---|---|---|---|
| 25 minutes | 26 | 0 | 51 | 13,329 + 11,576 | 0.005% | 3.5% |
| Those and both peaks | 46 | 18 | 167 | 17,488 + 37,233 | 0.009% | 3.0% |
| The losses at `3a6d6a7` | 42 | 2 | 122 | 201,263 + 6,071 | 0.15% | 139% |

The 18 were all on one machine, which had 50% steal time. A member that stalls for about a second can miss a ping and then a
receipt's timeout. In the last row, the co-op had earned for only 200 s, and 85% of the fines fell on 16 of the 721 killed members.

#### The `full` workload

60 s at each rate on one site, with `--workload full`. At `3aaa1e8` a median request lasted 12 to 16 s, so a longer run may
hold less.

| Rate | Commit | Member cores | On time | Strict rule | First token p50 / p99 | Member machines busy |
|---|---|---|---|---|---|---|
| 90/s | `3a6d6a7` | 160 | 99.8% | 97.9% | 162 / 1,092 ms | 59%; the busiest 91% |
| 125/s | `3aaa1e8` | 192 | 99.6% | 97.5% | 179 / 1,005 ms | 60% |
| 150/s | `6549ec1` | 192 | **84.9%** | 75.2% | 253 / 3,471 ms | 73%; the busiest 91% |

A rate holds while the member machines average about 60% busy; 150/s did so at `3aaa1e8`, on faster machines. No higher rate
than 90/s was run at `3a6d6a7`. Above the limit, requests become late rather than refused: 13% and 2% in the last row.

### Losses at peak

`short` at 4,000 requests/s for 190 s, on one site, with churn, at `3a6d6a7`. Each loss is a SIGKILL, and the process is restarted 10 to
60 s later.

```sh
python benchmarks/peak_history.py record --output load.jsonl --rate 4000 --duration-s 190 --clients 7 --revoke-at-s UNIX_TIME
python benchmarks/peak_history.py look-up load.jsonl --output ledger.jsonl --sample-fraction 0.01
python benchmarks/peak_history.py check load.jsonl ledger.jsonl faults.jsonl observer.jsonl
```

Of 760,000 requests, 736,315 completed. The late ones are counted from each loss to the next.

| Second | Loss | Late | Other cost |
|---|---|---|---|
| 22 | A gateway | 0 | 64 failed as it died. |
| 47 | The coordinator that settles | 0 | No lease expired, and every member had two coordinators again within 27 s. Settlement was 11 s behind until another took over. |
| 72 | A replica | 0 | None. |
| 97 | The store's leader | 0 | None. |
| 122 | 600 members at once | 0 | None until they restarted. |
| 147 | A signer with 5 models is revoked | 366 | Its 21,937 requests were refused or stopped. Another 1,684 were refused in the 2 s in which the 600 restarted. |

**P1 to P5 held**, and all 730,762 answers from honest chains were right. 57 of the 60 cheaters were convicted, within 794 jobs
of their first skip; the other three had run at most 500 jobs. All voided credit was refunded, and at most 3 members awaited
their refunds in any 10 s sample. `journal/refunds.md` times refunds in a co-op with a longer history.

The first token's p99 was 388 ms. Apart from the takeover, settlement was at most about 5 s behind. The archive was at most
7,100 batches behind, and etcd used up to 2.0 GiB. Random replica checks were 0.38% of jobs, and 0.50% at most over 10 s.

The ledger was asked about 1% of the requests, all that failed, and all of the members that lost credit. Totals cover the
rest: every member's job count equalled the clients' count. Caches and direct requests were observed on two members per machine.

### Partitions, power loss and clock skew

A co-op of 80 members on 13 machines: 3 store nodes, 2 coordinators, 2 replicas, 2 gateways, and 4 with 20 members each.
It has 3 models, one cheater and one tamperer. The load is 40 or 50 requests/s, recorded and checked as in
fault-testing.md. A power loss drops unsynced writes and closes no connection.

| Run | Machine faults | Requests completed | Promises |
|---|---|---|---|
| Random schedule, `11bb1e9` | 44 | 25,628 of 27,557 | All held; P3 not tested |
| Overlapping faults, `ef83ebc` | 28 | 15,748 of 16,787 | All held |
| Every role again, `c9e95ac` | 17 | 12,150 of 12,415 | All held |

Every role had partitions, power loss, an empty disk and a clock set 1 to 48 h wrong. The second run also cut power to all
three store nodes at once, and had the case in which two store nodes acknowledge writes, one returns empty and the other
is down; requests then waited up to 14 s, and none failed.

| Fault | Cost |
|---|---|
| A machine with a quarter of the members | No request failed. |
| A store node, including the leader | No request failed. Completions were at most 2.1 s apart; the wait for a fault's first completion was not measured. |
| A coordinator or replica | No request failed. |
| A gateway's power loss | Only the requests open on it, in the last run. |
| A gateway cut off from the co-op but not from clients | It fails the requests that it receives, until about 4 s after the partition ends. |
| A revocation while a node is cut off, also with its clock set back | The last use was after 13 and 17 s. |

### From 750 to 6,000 members

With 40 ms round trips and the same load per member. The smaller co-op is one cell, with 2 coordinators and 2 replicas, and
ran for 60 s three times at each rate. It ran at `8c6a796`, which differs only in having no probation.

| | 750 members, 250/s | 6,000, 2,000/s for 25 min | 750, 500/s | 6,000, 4,000/s for 60 s |
|---|---|---|---|---|
| CPU ms per request | 17.1 to 19.5 | 20.9 | 13.3 to 13.8 | 16.5 |
| members | 11.3 to 12.8 | 14.4 | 9.3 to 9.5 | 11.7 |
| gateways | 3.6 to 4.4 | 5.0 | 2.6 to 3.1 | 3.8 |
| store | 1.4 to 1.6 | 0.9 | 0.7 to 0.9 | 0.6 |
| coordinators, settlers and replicas | 0.9 to 1.0 | 0.6 | 0.5 to 0.6 | 0.5 |
| Connections per member: mean | 6.9 to 7.6 | 7.5 | 7.4 to 7.6 | 7.4 |
| p99 | 10 to 14 | 11 | 12 to 14 | 11 |
| maximum | 11 to 19 | 19 | 14 to 18 | 16 |
| samples, one per member every 30 s | 1,500 | 299,000 | 1,500 | 12,000 |

CPU per request grows by 1.07 to 1.24 times. It includes idle time and churn. The member machines average 24 to 43% busy, so
batches are small.

No limit on a member's connections depends on the co-op's size: 2 coordinators, its cell's gateways (here 4), 24 chain
neighbours and 32 swarm peers. Unused links of the last two kinds are closed.

#### Direct and relayed edges

750 members at 500 requests/s, with 40 ms round trips, at `bcb22a7`. The direct figures are from one run before the
relayed run and one after it.

| | Direct where possible | `relay_all_edges=true` |
|---|---|---|
| First token p50 / p99 | 179 to 184 / 331 to 342 ms | 294 / 439 ms |
| On time; by the strict rule | 100%; 99.8% in the first | 100%; 76% |
| CPU ms per request: gateways; all | 4.0 to 4.4; 20.7 to 21.0 | 4.8; 22.6 |

### A storm of 500 members

500 joiners on 32 machines of 8 cores each fetch 30 shards of 16 MiB, with every upload capped at 8 MiB/s. The lower
bound is 60 s. At `0732581`:

```sh
shardex bench storm --joiners 500 --remote-joiners 500 --shards 30 --shard-bytes 16777216 \
    --upload-bytes-per-s 8388608 --host HOST --port 7700 --secret SECRET
shardex bench storm-joiners --controller HOST:7700 --secret SECRET --joiners 16 --host OWN_HOST    # on each machine
```

| Faults | Honest caches complete and verified | Last, over the bound | Origin copies | Convicted |
|---|---|---|---|---|
| None | 500 of 500 | 62.2 s, 1.04× | 1.01 | none |
| `--tampering 25 --stalling 25 --crashes 50 --lose-origin` | 450 of 450 | 69.2 s, 1.15× | 1.03 | 25 tamperers, nobody else |

The origin is lost once a full copy is out. With its upload capped too, that was at 67 s, so its loss tests little here.

### The next limit

Archiving. One archiver at a time reads, indexes, copies and deletes the receipts, in that order. At
`3aaa1e8` and 4,000 requests/s it worked off a backlog at about 1.4 times the rate of arrivals, so it would fall behind at about
5,500 requests/s. Requests, queries and refunds do not wait for it, but the receipts stay in the store: at 4,000
requests/s its quota holds a quarter of an hour of them. Watch `shardex_unarchived_batches`.

Settlement needs 24,000 receipts/s at that peak. A settler on cores slowed to half applies at least 60,000, and does not
delay leases; see performance.md.

### Larger co-ops, on paper

Nothing in this section was run.

#### 60,000 members with `tiny` blocks, at 20,000 requests/s

| Part | Needs | Scales as built? |
|---|---|---|
| Gateways | 80 cells, 320 processes, 100 busy cores | Yes, but each holds all 60,000 member rows. |
| Leases | 15,000 renewals/s and 120,000 connections: 30 coordinators | Yes. Every revocation and conviction goes to every node. |
| Replicas | 400 random checks/s: under 10 cores | Yes. |
| Store | 3,200 commits/s and 45 MB/s of receipts, ten times the measured load | No. Each gateway also polls the others' log heads. |
| Settlement | 120,000 receipts/s, all that a fast settler can apply; a checkpoint of 17 MB | No. A checkpoint is one transaction of at most 8 MiB. |
| Placement | One planner over 60,000 rows per round | Rounds are ten times longer, and block its leases. |
| Archive | 11 TB a day in three copies; 80 TB for 7 days | No. That is over three times what one archiver moves. |

So the ledger would have to be partitioned: about ten groups of 8 cells, each with its own store, settler and planner,
and transfers of credit between groups. Until then, run several co-ops of about 6,000 members.

#### Real 70B blocks

Take 8 blocks of 10 layers with hidden size 8,192, and the `full` workload of 1,366 positions. A block has 8.6 billion
parameters: 17 GB on disk, and 34 GB in float32. A job is 23 TFLOP, and each edge carries 45 MB.

| Per request | Amount | At 2,000 requests/s |
|---|---|---|
| Members' work, with 10% screens | 205 TFLOP | 68 TFLOP/s on each of 6,000 members |
| Direct edges | 313 MB | 0.8 Gbit/s each way per member |
| Gateways: final hidden states | 7 MB | 14 GB/s |
| Gateways: evidence in, and screens out and back | 145 MB | 290 GB/s |
| Gateways: relayed edges, if a tenth are | 63 MB | 125 GB/s |
| Replicas: 0.5% of jobs | 0.9 TFLOP | 1,900 TFLOP/s |
| Store | 3 kB | as measured |

- The target rate needs a GPU in every member. At 0.5 TFLOP/s per member, 6,000 serve 14 requests/s and 60,000 serve 140.
  A CPU that reads 50 GB/s also takes 5.5 s per token over the chain, which misses the deadline at any rate.
- The co-op's own links carry 215 MB per request, or 3.4 Tbit/s at the target; a fully relayed chain alone would take
  630 MB. Audits are two thirds of that, because gateways compare the tensors. Letting the screener fetch them from the members
  is the first change to make.
- Replicas need 11 TB of disk for two copies of 40 models, and twice that in memory to keep every block loaded.
- Twelve members of a cell load each block and three hold it, so a member needs memory for four blocks: 137 GB.
