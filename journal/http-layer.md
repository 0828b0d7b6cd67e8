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

## Smaller decisions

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
