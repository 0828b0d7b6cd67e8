# Publishing: no copy, and the name last

## Problem

A member must fetch only its own block, so the weights are repacked into one safetensors file per block. The target was
30 GiB at twice libtorrent's torrent creation rate, in 500 MiB. libtorrent only reads its input. A publisher that
writes repacked files is bound by the disk (0.2 GB/s sustained here) or by first-touch page faults, and needs a second
140 GiB for the largest models.

## Options

| Design | Result |
|---|---|
| Stream each repacked shard into the publisher's cache, then seed the cache | The first version (commit 7a79345). It was replaced before it was timed, because the write rate above is a sixth of libtorrent's rate. |
| The `safetensors` package | It cannot stream. Version 0.8.0 copies a verified buffer: for SmolLM2-135M (256 MiB), `deserialize` took 155, 208 and 199 ms and 257 MiB more peak memory, against 1.1, 1.1 and 1.0 ms and none for `read_tensors` (alternating runs, 2 shared cores). Its `safe_open` maps a file, which could change after its hash was checked. |
| A block file as a view: a generated header, then byte ranges of the source files | Chosen. Hashing reads 1 MiB at a time into a reused buffer, on up to 8 threads. The swarm serves from the same view and hashes each chunk again. |

On 30.08 GiB in tmpfs, three alternating runs each, on a machine whose other cores were busy:

| Cores | Check, hash and sign | libtorrent 2.0.15 | Ratio |
|---|---|---|---|
| 1 | 12.4, 10.9, 13.8 s | 30.6, 33.3, 33.0 s | 2.4 to 3.1 |
| 2 | 9.7, 5.3, 9.0 s | 25.9, 27.2, 29.7 s | 2.7 to 5.1 |

Peak RSS was 55 MiB. BLAKE3 alone takes 5.4 s for this size on one core (6 GB/s); the rest is the copy out of the page
cache and the scan for infinities and NaN. That scan is two integer `max` reductions over the chunk while it is in the
CPU cache, so it needs no conversion from bfloat16 and no temporary array. `mmap` would save the copy, but a source that
is truncated meanwhile would then kill the process with SIGBUS. It was not tried, since the target is met.

The whole command is slower by a factor of 8: 82 s for 30 GiB, because it returns only when a replica holds the model,
and here that replica shared the two cores and wrote to fresh tmpfs pages. Faster hashing would not change that.

The price of the view is that the source must not change during the upload. A changed chunk is never served, but that
alone would show as a stall after 120 s, so the publisher also compares modification times on every poll.

## Fetching: no copy either

`shardex fetch` first downloaded into a temporary cache, then read, hashed and wrote every file again, one at a time and
through the page cache. It needed twice the space, and took three times as long as publishing. Overlapping the copies
would have kept the second write. Instead each shard is now a byte range of its output file, and a chunk is written there
once it verifies. On 4.08 GiB to ext4, with 4 busy cores for the command and the co-op:

| Build | Seconds | The command's CPU s |
|---|---|---|
| Through a cache | 24.4, 27.3, 18.7 | 25.1, 26.2, 18.2 |
| Through a cache, with batched transfers (one run, beside 34.7 s without) | 44.5 | 42.8 |
| **Into the output files, with batched transfers** | **6.0, 4.9, 5.0** | **6.2, 5.0, 4.7** |

The price: a publisher's node, whose cache is permanent, used to resume an interrupted fetch, and now starts again.

Reading that code showed a defect that the storms hide, because their files are multiples of 1 MiB. A real file's last
chunk is unaligned, its direct write failed, and the rest of that shard then went through the page cache. Now only that
write does. This was not timed by itself.

## Order: upload, then register

The obvious order is to register the manifest and let the replicas notice it. If the publisher then dies, the name
refers to bytes that nobody holds, and members leave the working earlier version for it. So the publisher sends the
signed manifest to the replicas directly, polls them, and registers the name last. The manifest is a pure function of
the weights, options and key, so a second run resumes. The cost: a conflict over the name is found only after the upload.

## Cutting the layers

Equal layer counts are wrong for small models: SmolLM2-135M's output head costs as much as 8 of its 30 layers in a
decode step. Giving each next layer to the cheapest block yields 10, 9, 9, 2, a maximum of 10 layer costs where 8, 8, 7,
7 has 15. A long prefill runs the head once, so there the last member is underused. Decode steps were preferred.

Time alone ignores the embedding and idle experts, so the first block was the largest, and it decides which machines can
hold a whole chain: 2.46 GiB with 8 GiB of memory, and 5.12 GiB with 16. From 2³¹ parameters, a block's cost is now the larger
of its shares of time and of size. The figures are computed; time is the slowest block's, in layers.

| Model | Layers before | Now | Largest block in Q4, GiB | Time |
|---|---|---|---|---|
| Qwen3-30B-A3B | 7, 7, 7, 7, 7, 6, 6, 1 | 6, 7, 7, 7, 7, 6, 6, 2 | 2.60 to 2.29 | 7.0 to 7.5 |
| Llama 3.3 70B | 11, 10, 10, 10, 10, 10, 10, 9 | 9, 11, 11, 10, 10, 10, 10, 9 | 5.97 to 5.07 | 11 |
| Qwen3-32B | 9, 8, 8, 8, 8, 8, 8, 7 | 7, 9, 9, 8, 8, 8, 8, 7 | 3.07 to 2.56 | 9 |
| Qwen3-8B | 10, 10, 10, 6 | 8, 11, 10, 7 | 1.63 to 1.42 | 10 to 11 |
| Qwen3-235B-A22B | 12 seven times, 10 | The same | 16.26 | 12.8 |

Six layers in every block of Qwen3-30B-A3B looked better, on the guess that a batch reads most experts, which would make the head
cheaper than one layer. That was wrong. With random Q4 weights on one thread (medians of 6 alternating steps), a layer took 1.5, 4.5 and
14.7 ms for 1, 4 and 16 streams, and the head 7.3, 3.6 and 4.4 times as long. The last block's decode step would take 10.4 layers' time, to save 0.02 GiB.

## FP8 checkpoints

Members have no FP8 kernel, so a block file's view dequantizes the rows that are read, and publishing still writes no copy. The result is
bfloat16, as in transformers without a GPU; float32 would be exact, but four times the checkpoint's size.

Packing 4 layers of Qwen3-30B-A3B's shape with 32 random experts (1,328 MiB in bfloat16), on 4 cores of a busy machine, three alternating
runs each: 9.2 to 10.5 s from FP8, and 2.7 to 3.7 s from bfloat16. With `--quantize q4`, 9.4 to 10.0 s and 4.7 to 5.1 s. About half of the
difference is the sample of hidden states, which dequantizes on one thread. Tiles of 256 KiB, to avoid the page faults of large temporary
arrays, were slower: 9.6 to 12.8 s against 8.0 to 9.1.

## Wrong guesses

- The Hub client's `OverflowError` with a large `HF_HUB_ETAG_TIMEOUT` looked like a bug in `huggingface_hub`. It is in
  httpcore2 2.19, whose new connection code passes the timeout to `epoll`. `httpx2<2.19` avoids it.
- Of 31 mechanical variants of SmolLM2's `config.json`, 18 were read correctly and 13 were refused with the key or the
  byte offset. None was misread, so the parser got no special cases.

## Moving a name

Republishing moved the name at once, so requests failed until members had loaded the new blocks. A name's row now also
holds its previous manifest, and placement serves both. Each gateway prefers the one that its own cell can serve, because
a request is forwarded only once. A coordinator drops the previous manifest 10 s after the new one has a whole chain.
Without spare members that never happens, so `--immediate` keeps the old behavior, and `shardex up` uses it.
