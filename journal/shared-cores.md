# Overload where members share the gateways' cores

## Problem

750 members and 8 gateways shared 32 vCPUs. At 3 and 10 times the capacity, 3 to 20% of the admitted `full` requests were late, the warm-up included. The late ones were of two kinds.

- **First tokens at the start.** The limit follows a delay, which reaches its target only after 0.7 s. In the simulation, a slow core had by then admitted 135 requests, whose first tokens took up to 10 s.
- **Young streams of the most popular model.** A step on shared cores takes 3 to 6 times its computation, so the largest frames exceeded 200 ms while small ones kept 120. A lower limit relieves them only as streams end,
  which takes tens of seconds. Older streams in the same frames were seconds ahead.

## Options

One new co-op per row got `--steady full:200:40`, on one machine, in one call. Counts include the warm-up, in which the load builds up. Each row is one run, and the popular model's block count differs between runs.

| Rules | Admitted | Late first tokens | Late later tokens | Time per token, p50 / p99 ms |
|---|---|---|---|---|
| Before | 3,428 | 2 | 68 | 140 / 204 |
| A window for prompts | 3,670 | 7 | 49 | 147 / 198 |
| And a route's delay grows in proportion to its frame | 3,523 | 9 | 49 | 147 / 197 |
| And, instead, pacing slows to 186 ms under pressure | 3,069 | 10 | 315 | 174 / 243 |
| **And, instead, streams that are ahead skip every second frame** | 3,891 | 2 | **0** | 160 / 208 |
| All four | 3,266 | 9 | 139 | 165 / 212 |

That load rises too slowly to need the window. Its own gain is from the simulation, with 220 requests/s on a core that serves 7: of 122 to 155 admitted requests in each of eight seeds, all but one were late.
With the window, 20 to 33 were admitted, and one was late in all seeds together.

## A front end among long streams

At full size, front ends refused 5 to 20 requests a second between the faults, at 0.7 to 0.8 cores each. Their limit of 25 ms of lag came from short requests, but a tick's tokens alone delay the loop that long.
It now rises to 45 ms with the share of long requests. Two gateways got `--steady full:50:30`, old and new alternately. The old front ends refused 93 and 0 of 1,500, with no request late. The new ones refused none; in their second run
the machine was saturated, so schedulers refused 85 and two were late. That is two runs each, and the change was not timed by itself on separate machines.

## What failed

- **Slower pacing** frees cores for the large frames, but it also stops new streams from gaining a lead, and the limit then admits more.
- **Refusing at a full window** rejected a burst of 120 chats that one core serves in 1.9 s. They now wait, and only 60% of that wait counts against their margin; with all of it, 23 were refused.
- **Yielding on remote routes.** `slow_machines tenants` had 94.2% on time instead of 95.0, in four seeds, and half as many moves again. A remote step's time depends little on its frame's size.

## Wrong guesses

- **The simulation would show the late streams.** With one scheduler on four cores it had 2 in 19,000. It lacks other schedulers, and replicas and gateways that take cores from members.
- **Refusals were slow because requests waited for moving partitions.** Two of 9,930 did. A refusal by a remote scheduler took 79 ms at the median, and a request tried 1.9 schedulers.
- **Yielding had ended the late streams.** One run had none. Later runs of the same rules had 12 to 173, mostly of the most popular model while the load built up; [Performance](../docs/performance.md#overload) has them.

## What remains

Refusals take 160 to 380 ms at the median, where the release took 6. A front end that refused by its schedulers' reported shares would shorten the median, but not the p99; that was not built.
A cache of each block's replicas would save about 1.4% of a gateway's samples at full size. It was written and dropped untimed, and nothing else in that profile outside the token path exceeds 2%, apart from TLS and the store's client.
