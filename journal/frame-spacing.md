# Frames that bunch, and the time per token

## Problem

At full size, a token took 0.24 s where the network takes 0.14 s and the target is 0.21 s. On 1,512 members, most late requests were those of models with 7 or 8 blocks, whose hops share the same 0.2 s.

The hops' means explain only a part, because they are means over frames, and most tokens travel in the large ones. This estimate uses the full size's figures, for 6 blocks and 100 streams:

| | ms per token |
|---|---|
| The network, 7 links | 140 |
| Beyond that on the links, 3 each | 21 |
| Queued, without a core and spooling, 3.7 at each member | 22 |
| Computing 100 rows of 78 µs at each member | 47 |
| The rest, with the scheduler's handling of the frame | 10 |

So pacing does not delay the median token. It does set a floor of 1.5 times the network's time, which is the target itself, and lightly loaded chains with real processes ran at that floor.

## Cause

The token budget divided a chain's streams among frames, but sent each only one hop's computation after the last. The first delay at any member then merged them, and they stayed merged.
An [earlier try](busy-machines.md#options) with smaller frames had failed for that reason.

## Options

`python -m benchmarks.slow_machines calm --duration-s 20 --token-s 0.00004 --max-prompt-stretch 2 --partition-count 3 --standby-count 0`, on seven seeds.
*Busy* adds `--stolen-share 0.15 --kernel-s 0.3 --block-count 8 --rate 3 --core-count 4.2`, and *typical* adds `--stolen-share 0.05 --kernel-s 0.2 --rate 2.3 --core-count 2.4`.
The gap is the least time between two frames, as a share of the pacing interval divided by their number.

| Budget, ms | Gap | Pacing, times the network | Busy: on time | Typical: s per token | Frames per request | CPU ms |
|---|---|---|---|---|---|---|
| 70 | One hop | 1.5 | 50.3% | 0.237 | 26.5 | 175 |
| 36 | One hop | 1.5 | 80.3% | | | |
| 70 | 0.7 | 1.5 | 95.7% | 0.237 | 26.5 | 175 |
| 70 | 0.9 | 1.5 | 94.3% | 0.238 | 26.5 | 175 |
| 70, with the reported wait for a core | 0.7 | 1.5 | 99.3% | 0.225 | 30.9 | 180 |
| **50** | **0.7** | **1.5** | **99.3%** | **0.228** | **29.1** | **178** |
| 36 | 0.7 | 1.5 | 99.1% | 0.219 | 33.7 | 182 |
| 24 | 0.7 | 1.5 | 99.7% | 0.220 | 39.5 | 186 |
| 50 | 0.7 | 1.35 | | 0.226 | 29.2 | 179 |
| 36 | 0.7 | 1.35 | | 0.209 | 34.5 | 185 |
| 24 | 0.7 | 1.35 | | 0.206 | 40.3 | 189 |

The target of 0.21 s thus costs 8 frames per request more than before, and 6% of the members' CPU time. It was not taken, because members' machines that are 75% busy turn that time into late requests.
A budget that counts the waits for a core would add frames in an overload.

Real processes were inconclusive. On seven cores that other programs shared, a chain of 8 blocks with 140 to 195 streams took 0.26 to 0.29 s per token in two runs, against 0.29 to 0.35 s in one before the change.
An earlier pair of runs had the opposite order, with twice the waits for a core in the later one.

## A delayed event loop

In the [second run at full size](faults-at-scale.md), 263 streams ended in the client's timeout. Nearly all had their scheduler on the machine that lost half of its time to other tenants. One route there took 0.49 to 0.55 s per token for 130 s,
while its first tokens took 0.4 s and it refused nothing. So the steps waited at the scheduler, and not in the chain.

Each gap counted from when the last frame had left, so each of a route's frames added one delay of the event loop to every token. Slower tokens mean more streams, and so more frames.

The simulator showed the same once its frame timers were late by an exponential time. These runs have one chain, 40 ms round trips and 10 `full` requests/s for 100 s, and one seed. Without the delay, no option changes anything.

| s per token | 6 blocks, 20 ms late | 40 ms | 8 blocks, 20 ms | 40 ms | Of about 1,000, late |
|---|---|---|---|---|---|
| Before | 0.247 | 0.341 | 0.312 | 0.448 | 670 |
| A late frame takes the budget of the time that it lost | 0.266 | 0.349 | 0.348 | 0.416 | 556 |
| The same, for lateness beyond one gap | 0.256 | 0.331 | 0.318 | 0.400 | 225 |
| **The gap counts from when the frame was due** | **0.233** | **0.296** | **0.285** | **0.359** | **0** |
| The last two together | 0.240 | 0.325 | 0.312 | 0.376 | 0 |

I expected larger frames to help. But a frame's rows pass the members one after another, so it takes longer than it saves.

A route's latency counts from when a step is sent, so neither admission nor the front ends' weights saw that wait. Both now add it. Without a delay, it is under 3 ms. In the last column it refused 169 requests, which would try
another scheduler, where 0.36 s per token left almost no slack; in the others it refused at most 2.
