# CPU time outside the kernels

## Problem

At full size, gateways took 63 ms per `full` request against a target of 25, with a [flat profile](partitions-at-scale.md). With 200 gateways it would be worse: a pair of them
shares two or three streams, and each link cost ten writes a second whatever it carried.

## Method

Three benchmarks divide the work. All ran on a 32-vCPU Ice Lake VM with a load average of 15 to 30, where one command varies by up to 50% within minutes.
So the two sides of a comparison ran at the same time on the same core, except where noted. The VM has no instruction counters.

| `python -m benchmarks.NAME` | Times |
|---|---|
| `token_path` | Front ends, links and HTTPS writes, with a timer in place of members. 500 streams. |
| `frame_path` | A scheduler from a member's frame to the next one, without sockets. 500 streams on 14 chains of 6. |
| `member_path` | One member behind TLS, less its kernels. |

## What each change gained

| Change | Measure | Before | After |
|---|---|---|---|
| One write per link, direction and tick; the longest tick is 0.5 s instead of 0.25 | `token_path`, 182 links, a token every 230 ms; ms per request, one run each, in turn | 40.7 | 23.5 |
| | The same with later changes, one run each | 39.6 | 21.6, and 16.1 if busy |
| | The first comparison with 56 links | 25.6 | 18.9, 17.7 |
| The tick doubles on a busy event loop | `token_path`, a token every 280 ms; one pair | 17.8 | 14.0 |
| A busy front end halves its heartbeats | The same, with few links in use | 15.2, 12.3, 12.1 | 15.0, 11.5, 11.7 |
| | Writes to links per request | 19.1, 18.3 | 13.9, 13.8 |
| One hasher and one comparison for a token's tags; fewer lookups | `frame_path`, unpaced; µs per token | 71.7, 67.2, 59.0 | 59.7, 56.6, 49.9 |
| A member reads its CPU clock after sending | A step through the chain on 3 busy cores, mean and p90 in ms (a) | 82, 163 | 72, 138 |
| A generation has no `cached_property`, which had moved its attributes into a dictionary | `frame_path` on Zen 4; µs per token | 51.7, 54.0, 50.3 | 50.5, 52.7, 48.0 |

(a) One co-op of 48 members at 5 requests/s switched every 2 s between `thread_time` and `getrusage`, which does not reschedule. That removed the read before the pass too, which
had 27% of the two reads' samples. The change itself was not timed.

Three changes were not timed by themselves. Keep-alives to streams with recent tokens had 1 to 2% of a gateway's samples, and the watchdog's scan of all attempts about 1%. The four phases
are a precaution: with one, every gateway would write a second's tokens at the same instant, in a burst that its own scheduler counts as a late event loop.

**The price of a tick is how the text arrives.** A busy gateway with over 370 streams writes once a second, three or four tokens at a time. The first token never waits, the last leaves with the end of the
output, and a token skips the tick if the rest of it would make the token late. With the tick forced to 1 s and a token every 205 ms, so that streams lose their slack, a small co-op at 1.5 requests/s had every request on time.

## What remains

**The target of 25 ms is missed.** The two benchmarks alone add up to 21 to 30 ms here: 12 to 16 for a busy gateway's token path, and 9 to 14 for 211 tokens at 44 to 68 µs. Requests, checks, the ledger and the store come on top,
and an idle gateway takes 5% of a core here and 10% at full size. On the VMs, `perf` put 59% of a gateway in the interpreter, 14% in the kernel and 7% in cryptography. BLAKE3's own code is 4% of `frame_path`.
A write to a client costs about 50 µs, half of it in the kernel.

Outside its kernels, a hop costs a member 4 to 5 ms per prompt, 0.6 ms per frame and 27 µs per token. With six blocks and 70 frames, that is 28, 42 and 34 ms per request, so the target of 220 ms for all roles is
missed too. A frame of 18 tokens makes 600 calls, and no line has over 6% of the samples. Fewer frames are the only large saving. An idle member takes 19 MiB PSS, 0.1% of a core and four wake-ups a second.

## Pauses of the garbage collector

With 200 streams, the full collection of each minute paused a gateway for 41 to 112 ms, and a young one for 36 to 76. At 450 requests/s on 42 gateways, `py-spy` found each of 12 gateways in that
collection for 0.20 to 0.45 s, which was 1.6% of their samples, and held back about 500 streams each. On one machine, two collections under `full` load took 0.15 and 0.19 s for 100,000 and 118,000 objects, and **found no garbage**.
The interval therefore follows the garbage that the last collection found, from one minute to ten. Its effect on late requests was not measured.

## What failed

| Design | Result |
|---|---|
| Commitments in columns, with NumPy or Numba | Not built. A frame at scale has 8 to 30 steps, and a dozen array calls would cost about as much as its tags. Numba would also add its runtime to every gateway. |
| A gateway sleeps between polls | About 10% less CPU with 12 ms, and nothing with 5, in alternating windows of one run. Every step waits longer, and a saturated loop batches by itself, so capacity does not grow. |
| `__slots__` for attempts, generations, sinks and buffers | 1 to 11% of `frame_path` in six pairs, which is under 1 ms per request. |
| No trust check per token, and fewer calls around it | 4 to 7% of `frame_path`, for a weaker refusal of revoked models. |
| Huge pages for the heap | 3 to 13% of `frame_path` in four pairs, through `/proc/self/maps`. |
| Debian's interpreter, built with PGO | 6 to 10% of `frame_path`, and 1% of `token_path`. |
| TLS slices of four records | 4,059, 4,975, 3,776 and 3,975 µs per prompt became 3,962, 5,128, 4,096 and 3,726. |
| `writev` for the spool; one loop for its index | About 3% per prompt in four pairs; 2% per frame in eight. Both are within the noise. |
| A minimum window of 1 MiB from gateways to replicas | No less CPU for calls of 630 kB to a busy peer, because the window already grows. |

## Wrong guesses

- **The event loop takes 28% of a gateway.** `py-spy --nonblocking` reads a thread's state before its stack, so short bursts of work probably appear as the idle loop. `perf` gave uvloop, `epoll` and `read` about 6%.
- **Prompts' integers make collections slow.** Sharing those objects left a collection at 65 ms. A stream has about 290 tracked objects.
- **Two gateways show the cost of the token path.** With the old ticks, they took 23.5 ms for 400 streams, and fourteen took 40.7 for 500.
