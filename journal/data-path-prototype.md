# A prototype of the data plane

**The prototype's members and gateways need 39 to 46% less CPU per `full` request than the product's, and hold about 1.7 times
the rate. Plain Python gets five sixths of that saving.** The kernels then take over 70% of the time, mostly in reading the KV cache.
The prototype omits features, so a product would gain less.

## Method

The code and the results are in [experiments/data_path](../experiments/data_path), and ran at 066d9f5.

Variant A (`plain.py`) is interpreted. Variant B (`compiled_*.py`) is one Numba loop per process, which calls Python to
open and close jobs. Both use the product's kernels and page pool, mutual TLS, int16 edges, digests, tags, a spool and SSE.

    python run.py variant=plain rate=24 profile=1    # Or compiled, or product. Options are in protocol.py.

Runs alternate on 12 Zen 5 vCPUs of a busy VM, with 14 models, 280 members and 4 gateways. One client sends all variants the same
Poisson trace, and starts it with a stationary population of streams. Totals exclude the client's 4 ms.
The reference model accepted all 76,507 sampled tokens, `halve_kv` aside. A gateway rejected the output of `tamper=1`.

`results/` has every full-scale run; `print_table.py` formats them. Cells list repeated runs.

## 1. Cost and rate

| CPU ms per request at 24/s, by `perf` | Product | A | B |
|---|---|---|---|
| Members: kernels | 177, 174 | 169, 155 | 164, 159 |
| Members: cryptography | 12, 11 | 8, 8 | 6, 6 |
| Members: system calls and page faults | 29, 25 | 17, 18 | 16, 15 |
| Members: other | 91, 81 | 23, 23 | 6, 7 |
| Gateways: cryptography | 4.4, 3.5 | 2.0, 2.2 | 1.0, 1.0 |
| Gateways: system calls | 9.1, 8.4 | 3.3, 3.6 | 3.1, 3.5 |
| Gateways: other | 52, 46 | 6.3, 6.5 | 1.5, 1.6 |
| Store, coordinators, replicas | 53, 48 | none | none |
| **Total** | **428, 396** | **229, 216** | **197, 193** |
| Total of a first run, with an 8 s ramp | 371; invalid, 234 ramp requests failed | 221 | 193 |
| Idle member's PSS when forked, MiB | 21 | 13 | 13 |
| Code alone in a new process: RSS, MiB; import, s | | 165; 1.4 | 167; 1.5, 1.8 |
| First compilation, s | | 22 | 22 + 7 (gateway: + 3.5) |

The product delivered only 95% of the expected tokens there, so its cost is understated. Under `benchmarks/inference.py`, whose load has bursts,
it cost 489 ms at `full:17:120` (99.9% on time) and 508 ms at `full:24:120` (99.5%).

| Rate for 60 s | Variant | On time, % | ms per token | CPU ms per offered request |
|---|---|---|---|---|
| 27 | Product | 99.6, **97.3** | 127, 131 | 400, 414 |
| 30 | Product | **85.9** | 134 | 380 |
| 42 | A; B | 100; 100 | 135; 139 | 263; 267 |
| 46 | A | 100, 100 | 144, 142 | 255, 249 |
| 46 | B | 100, **98.4** | 132, 153 | 243, 253 |
| 50 | A | 99.7 (30 s), 100, **50.6** | 150, 138, 206 | 234, 232, 236 |
| 50 | B | **91.1** (30 s), 100, **95.9** | 150, 137, 153 | 229, 224, 234 |
| 55 | A; B | **57.9**; **53.4** | 210; 214 | 215; 214 |
| 60 | B | **60.6** (30 s) | 203 | 197 |
| 70, KV bytes halved | A; B | 100; 100 | 148; 126 | 167; 154 |
| 80, KV bytes halved | B | **98.0** | 156 | 146 |

The product holds 24 to 27/s, and both variants 42 to 46/s. The kernels' time varies more with other tenants than A differs from B.

**Libraries for B.** Bind functions with `llvmlite.binding.add_symbol` and `ExternalFunction` (`native.py`). Numba's disk cache
then works; a global ctypes pointer disables it. Use `SSL_read` and `SSL_write` with memory BIOs. The `ssl` module
exposes neither its `SSL*` nor a key exporter, so the handshake needs ctypes. AES-GCM records with exported keys work too, but save only about 4 ms.

| ns per call (`primitives.py`, beside a running co-op) | 272 B | 64 KiB |
|---|---|---|
| OpenSSL SHA-256: deprecated `SHA256_*`, which B uses; EVP | 180; 286 | 36,545; 36,461 |
| libsodium: SHA-256; BLAKE2b | 1,009; 643 | 198,722; 100,776 |
| blake3 wheel, from Python | 990 | 8,859 |
| AES-GCM: OpenSSL; libsodium | 257; 272 | 16,438; 32,785 |

## 2. Each change by itself

At 24/s for 12 s. The kernels' time is noisy, so compare the time outside them.

| CPU ms per request | B: total | B: outside kernels | A: total | A: outside kernels | B: member turns |
|---|---|---|---|---|---|
| Baseline: 120 ms, 128 jobs per chain, prompts in the same turns | 198, 197, 203, 202 | 30, 30, 32, 33 | 216, 247 | 47, 49 | 38 |
| One commitment per batch | 200, 208 | 26, 31 | 225, 240 | 52, 48 | 37 |
| Ring | 204, 202 | 31, 32 | 228, 219 | 53, 50 | 37 |
| Gateway affinity by model | 196, 199 | 29, 29 | 215, 210 | 41, 47 | 36 |
| Random chains instead of few | 232, 239 | 46, 40 | 263, 265 | 82, 81 | 103 |
| 60 ms: 63 to 66 ms per token | 216, 202 | 38, 36 | 245, 255 | 71, 77 | 68 |
| No pacing: 5 to 12 ms per token | 359, 315 | 109, 105 | 417, 407 | 192, 184 | 771, 573 |
| Prompts at once, in their own turns of 128 rows | 221, 206 | 33, 34 | | | 65 |
| 8,192 prompt rows per turn instead of 2,048 | 199, 195 | 28, 31 | | | 37 |
| AES-GCM records instead of TLS | 211, 198 | 25, 29 | | | 38 |
| **KV bytes halved** | **140, 136** | 28, 27 | | | 36 |

Batch commitments, the ring and larger prompt steps **failed** to gain more than the noise. Affinity gains 2 to 4 ms, before any forwarding.
The product already concentrates its chains. Running prompts at once cuts the median first token from 144 to 36 ms.
`halve_kv` aliases pairs of pages: an **estimate** of int16, without the conversions.

## 3. The floor

| `kernel_floor.py`, ms per request | 12 processes | 1 process |
|---|---|---|
| Prompts | 43, 44, 44 | 33 |
| Decoding, batches of 1 | 169, 177, 167 | 108 |
| Of 4 | 145, 160, 158 | 93 |
| Of 16 | 138, 146, 146 | 87 |
| Of 64 | 135, 181, 157 | 87 |
| Both, batches of 4; of 16 | 186, 225, 215; 169, 211, 167 | 117; 120 |
| KV bytes read while decoding, GB/s | 110 to 162 | 16 to 20 |
| `benchmarks.roofline`, GB/s | 112, 119, 108 | 24, 21, 23 |
| `benchmarks.roofline`, GFLOP/s | 707, 1,032, 726 | 205, 200, 201 |

Decoding reads 1.7 GB at the machine's bandwidth. Prompts compute an estimated 5.2 GFLOP, or 120 GFLOP/s per core, so the 12-thread roofline
reads low. Kernels alone would allow 53 to 72 requests/s here.

## Recommendation

Build **A, with an int16 KV cache** if its accuracy holds. B saves another 20 to 30 ms, but parses untrusted bytes
without memory safety. It pays if chains must run unpaced, and fits the same frames later.

- **Planes.** One data thread per process owns the data sockets, jobs, KV caches, digests and spool. Asyncio keeps
  leases, admission, routing, audits and billing, on its own connection. They exchange commands (open, end) and events (ended, failed).
- **Scheduling.** The first member alone forms batches. Later members run what arrives: one read, shared passes, one spool write, one send per link.
- **Frames.** One batch per gateway: a header, then columns of steps, rows and commitments (`protocol.py`). Tickets bind small slot numbers. The spool stores batches verbatim.
  Keep TLS, per-step commitments and the gateway's hop.
- **Speculation.** Add a branch and a sampled row count to the step. Prompts, tokens and drafts are then one step type. A rollback is an authenticated
  step at an earlier position, which restores saved hash states.
- **Prefix reuse and resumption.** The open command supplies pages, a position and hash states.
- **Relayed edges.** The next link is the gateway's, which spools and forwards the batch. Where routes diverge, a member regroups steps by link.
- **Failover.** The data thread only ends a job, and reports its last verified position and commitments. All policy stays in asyncio.
- **Test hooks.** Optional callbacks on a batch's bytes, before hashing and before sending, as `tamper=1` shows.

| **Estimate** for a full product on 32 cores | CPU ms at saturation | Requests/s |
|---|---|---|
| A, float32 | 255 + 30 for omitted features + 35 for services = 320 | 75 to 100 |
| B, float32 | 300 | 80 to 105 |
| A, int16 | 235 | 105 to 135 |

The upper figures scale linearly. The lower ones allow for the product, which is 20 to 35% faster per core here than in its documented 600 s runs.

## Not measured

- 32 cores, 600 s runs, bursts, `short` requests, real networks, sampling with a temperature, and a real int16 kernel.
- The omitted features: admission, flow control (sends block), diverging routes, incremental detokenizing, failover, ledger and audits.
  They explain an unknown part of the product's extra cost.
- Exact spool retention: members keep 0.6 MB per running job.
- A's `prompts_ride=0`, and the two threads' contention for the GIL.
