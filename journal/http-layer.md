# The HTTP layer: cost per request and behavior under overload

## Problem

The budget is 10 CPU ms per `short` request over all processes, and excess load must be refused at once. The first
version (commit `ab265ec`: aiohttp's `TCPSite`, default garbage collection) was measured around an engine that computes
nothing (`python -m benchmarks.http_layer`, server and one client on 2 cores). It cost 0.33 ms per streamed request at
1,500 requests/s, but at 3,000 it collapsed: 23% on time, and 0.62 ms per request. Cost rose with the backlog.

All runs below shared the machine with other benchmarks, so only alternated pairs are comparable.

## Changes, each measured alone against the final version

| Removed from the final version | Rate | Server CPU ms per request, 3 alternated runs | Final version |
|---|---|---|---|
| Headers sent with the first token | 1,500 | 0.370, 0.324, 0.299 | 0.304, 0.273, 0.261 |
| Collection threshold of 50,000 (default 700) | 3,000 | 0.937, 0.546, 0.539 | 0.390, 0.360, 0.351 |
| The accept loop | 3,000 | 0.286, 0.359, 0.333 | the same |

- aiohttp writes a `StreamResponse`'s headers in their own system call. Deferring them saves about 15%, and the client
  saves as much.
- With thousands of open requests, young collections keep promoting live objects and trigger full ones. The threshold
  moved the on-time share at 3,000 requests/s from 27-67% to 90-100%. Only gateways set it: members are bound by memory.
- In a profile, about half of the remaining time is the event loop and socket calls, and no function of ours exceeds
  3%. Another server (granian) was therefore not tried.

## The accept loop is a trade-off

First-token times of seconds on a server that was not saturated led to the cause: uvloop accepts one connection per
loop iteration. With 200 pending connections and 10 iterations it accepted 9; asyncio accepted 200. An open-loop client
opens connections exactly when iterations are long. `transport/listener.py` empties the backlog instead.

The guess that this would raise the on-time rate was wrong. On a whole co-op on 2 cores (two `tiny` models, 18 members,
client on the same cores, 1,200 `short` requests/s for 10 s from a cold start, commit `0d429cd`, alternated):

| Accepts per iteration | On time per s | Refused | Late | Timed out or failed | First token p99 |
|---|---|---|---|---|---|
| 1 | 359, 204, 223 | 143, 109, 826 | 6,428, 5,183, 5,910 | 1,843, 4,667, 3,033 | 32, 33, 32 s |
| 512 | 202, 121, 108 | 9,983, 9,082, 8,947 | 0, 1,713, 1,975 | 0, 0, 0 | 1.0, 2.9, 3.0 s |

With one accept per iteration, the clients that already hold a connection form a closed loop and do well, and refusals
cost nothing because they never happen. Everyone else waits for half a minute, and the co-op is still serving them
long after the load has ended. The accept loop was kept, because overload must be refused promptly and must end when
the load does. Its price is the CPU of the refusals, and that admission control alone now decides the on-time rate.
Setting `MAX_ACCEPT_COUNT_PER_ITERATION` to 1 reproduces the other design.

## Tokens are written from the engine's callback

Each token set an event, which woke the handler's task, which called aiohttp's `write`. The benchmark hid that cost: its
engine produced tokens with no delay, so several shared one write. With 5 ms between tokens (`--step-ms`, now the
default), a token cost about 70 us. After the first token, the callback now frames the chunk and writes to the transport.

| Server CPU ms per request, 3 alternated runs on 2 busy cores | Before (`2f2fa7d`) | After, with the connection limits (`e2b49e2`) |
|---|---|---|
| `medium`, 150 requests/s | 4.68, 4.81, 4.80 | 4.01, 4.27, 4.15 |
| `short`, 1,000 requests/s | 0.732, 0.710, 0.726 | 0.664, 0.746, 0.674 |

A first comparison had `short` 7% worse. The scripted engine returned right after its last token, which let the old code
merge two writes that a real commit separates; the engine now waits there too.

In a profile of `medium`, the socket write and the event loop take about half of what remains, encoding the event 6% and
detokenizing 7%. Fewer writes are the only large lever: holding tokens for 100 ms might halve them, which is under 1% of a
`medium` request's CPU over all processes, and would make every stream stutter. It was not built, nor were pre-encoded
event templates.

## Limits on connections

Anyone could hold a gateway's descriptors for 120 s each, and its member connections share them.

| Option | Why not |
|---|---|
| Refuse an address beyond N connections | A load generator, a proxy or a forwarding gateway opens thousands from one address. |
| Refuse beyond N connections that have no key yet | A burst is accepted 512 at a time, several iterations before its headers are read. |
| Answer 429 to excess keyless requests | The refusal costs about as much as the answer, and would break dashboards. |

So a connection counts against its address only until it presents a key, the oldest are closed rather than the newest
refused, none is closed in its first 2 s unless the whole gateway is full, and keyless requests wait their turn. Of 3,000
silent connections from one host, the gateway closed 2,744, while a chat from another host succeeded. The first version
scanned every address for each eviction, which blocked the loop for 0.77 s with 8,192 addresses; it now uses a heap.

## Smaller decisions

- **Tokenizer panics.** A Rust panic in `tokenizers` is a `BaseException`, so it passed every `except Exception`. A
  malformed `precompiled_charsmap` causes one while loading, and a `Strip` decoder while decoding.
- **The status line waits for the first token.** Otherwise no credit, overload and revocation would be errors inside a
  200 response, which clients and load balancers do not retry.
- **Detokenizing.** The `DecodeStream` of `tokenizers` has no flush, so an incomplete last character would make the
  streamed text differ from the decoded token IDs. Decoding a short window twice per token gives equal text, which a
  property test checks.
- **Chat templates.** Jinja's sandbox stops attribute escapes but not nested loops that print nothing. A trace function
  on the template's frames enforces a CPU deadline. A subprocess would also bound memory, at the cost of a process
  pool in every gateway; publishers are enrolled and revocable, so it was not built.
- **Reports are shared, never cached.** A cache would show a client a job count without its own finished request.
  Callers share the next run instead, and runs are spaced by nine times their duration (at most 1 s).
- **Evidence needs a key.** For the first block it holds the requester's prompt.
