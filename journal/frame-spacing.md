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
