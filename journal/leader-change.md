# A change of the most popular model

## Problem

[At full size](tail-at-scale.md), 0.85% of the requests were late without a fault, mostly those of the newest leaders, and only 0.05% were refused. A new leader gets 467 requests/s.
In `benchmarks.placement` it has 14 to 17 chains for the first 6 to 8 s, so each gets about 30 prompts/s, which is all that a chain can compute where its members have 60% of a core.

## What reproduced it

A *slice* of the co-op ran on seven cores: 30 members, five chains, 40 ms round trips through a TUN device, and competing processes. One chain got 20 to 28 `full` requests/s.

| Slice | Late, of the surging model's admitted requests |
|---|---|
| One gateway; 6 blocks for 10 s, three runs | 0 of 730. First tokens took up to 1.33 s, and steps up to 0.36 s. |
| 8 blocks for 24 s | 0 of 410; 150 were refused. |
| The gateway has a quarter of a core | 10 of 174 |

So admission did not lag. It does fill a chain until its streams have 0.8 s of lead and gain none. What the slice lacked was the **tick** of a busy gateway, which holds tokens for up to 1 s.
A token waited until 0.25 s before its deadline, and that deadline counted from its admission, so it omitted the client's way to the front end and other schedulers' refusals.
A stream with a normal lead never comes so near. One of a surge does at every tick. That also fits the load machine whose own delay tripled its misses, and a later run on 1,512 members, where most misses were those of models with 7 or 8 blocks.

With the longest tick forced, two gateways and 7 blocks, on two seeds:

| A stream's least distance from a deadline | Before | From its arrival, and 0.7 s |
|---|---|---|
| Streams under 0.4 s | 43%, 28% | 0%, 0.5% |
| The nearest 1%, s | 0.16, 0.06 | 0.55, 0.55 |

No stream was late in either, since the slice has no refusal by another scheduler and no busy front end.

## Capacity at once

| Option | Result |
|---|---|
| Fewer chains for the leaders: their load to the power 0.8 or 0.65, a larger reserve, or a lower pressure ratio | Not kept. On 3,000 simulated members, a new leader had 10 or 11 chains instead of 9, while the p90 of streams per chain rose from 153 to between 185 and 248. |
| Faster reports and rounds | Not built. Loading, the probe and the links would remain, and the first seconds are the same. |
| **The standbys form a chain** | Kept. 88% of the small models' chains have a standby for every block. |

`python -m benchmarks.slow_machines --duration-s 30 --stolen-share 0.1 --token-s 0.00004 --max-prompt-stretch 2 --kernel-s 0.23`, on seven seeds. The overload is `calm --rate 6 --core-count 3`.

| | `surge`: on time | Overload: on time / late, % of offered |
|---|---|---|
| Before | 98.57% | 31.4 / 0 |
| Standbys, whose links are opened ahead | 99.98% | 24.0 / **12.0** |
| Also, remote prompts do not count toward the load limit; not kept | 99.95% | 24.1 / 12.3 |
| Instead, an unused route inherits the others' delay over 4 s (kept) | 99.98% | 33.4 / 0.05 |
| The same, but standbys serve at any pressure | 99.93% | 26.9 / 9.5 |

In an overload, the delay varied between half and 1.5 times its target. Every lull opened a route of standbys, which had no history of its own and took streams for a minute.
Without links in advance, 27 prompts waited for them uncounted and then started together.

## What real processes added

The slice's members slept for three times each prompt's pass, so that a second chain gains although the cores are few. One chain got 15 requests/s for 10 s, which is about 165 requests.
Other programs shared the cores, so only large differences count. The last four rows are repeated runs of one seed, each in a new co-op.

| Version | Refused | Late |
|---|---|---|
| No standby chain; three seeds | 52, 46, 14 | 0, 0, 0 |
| The simulation's version | 35, 25, 11 | **7**, 0, 0 |
| Not kept: an unmeasured route takes the scheduler's shared stretch | 67, 39 | 14, 2 |
| A queue counts its member's reported wait for a core, and a surge keeps its standbys; the first seed again | 8, 2, 8; 44 | 0, 0, 0; 0 |
| A slow member is compared with its own route | 23, 26 | 0, 1 |
| Not kept: every link starts with a window of 256 KiB, whatever the uplink | 15, 5 | 0, 0 |
| Instead, it starts with that of its member's other links; and the surge rule of the next section | 17, 17 | 0, **9** |
| A route's queue counts twice until its first token | 14, 20, 16 | 0, 0, 0 |

Two causes were new. A holder that the surge itself loaded answered pings later than the idle standbys, was judged slow, and its replacement made a third route. And the first burst on new links
took 7 to 9 times its computation, against 3 on used ones. The inherited window did not end that, so TCP's own windows are the likely rest; a test shows only that it saves round trips.

## Standbys for every delayed chain

The first rule opened the standby chain whenever the holders were at 80% of admission's limit. On 1,512 members of separate machines at 450 requests/s, that was **worse**: 97.98% on time instead of 98.88%, and 59 frames
per request instead of 44. Each was one run, with other changes between them. Chains of 7 or 8 blocks are that delayed all the time where machines are 75% busy, and their standbys' machines are as busy.
The rule now follows the arrivals: new prompts must need a quarter of each chain's time. The simulated surge then has 99.91% on time, and its overload 34.9% with 0.03% late.

The long chains' own delay is the subject of [frames that bunch](frame-spacing.md).

## At full size again

With the tick, the standby chain and evenly spaced frames (`ffb17c7d`), the first two changes of leader cost 50 and 177 misses of about 20,000 requests each. Later ones cost 240 to 2,700, for two reasons.

- **Every gateway paused once a minute,** for its garbage collection. Requests of all models missed at 66, 126, 186, 246, 307, 367, 428 and 549 s, which is a few seconds after every second change of leader.
  With about 300 streams, a collection took 0.12 s here; the period of 60.6 s suggests five times that. One that took over 0.15 s is now repeated only once the process has doubled.
- **A new leader's chains fall** from 25 to about 15 in the first minutes, as placement follows the demand. Late requests then outnumbered refused ones, mostly on models with 7 or 8 blocks.

A variant of the simulation had 8 blocks, 33 requests/s, 3 ms more of every wait for a core, and prompts stretched up to four times. It made no request late, so it shows only what each rule refuses.

| Rule | Refused | In the overload: late, % of offered |
|---|---|---|
| No standby chain | 12.9% | 0 |
| As at full size | 8.1% | 0.09 |
| Standbys up to admission's limit, at any pressure under 1, from a load of 0.17 | 5.5% | 4.7, from 0.2 |
| Standbys up to that limit, from a load of 0.2 | Not run | 1.7 |
| **Standbys up to 80% of it, from a load of 0.2** | Not run | 0.35 |

Two further changes have no measured gain. A surge's first report of demand has its latest second, and no longer the mean of two. And behind a backlog, the first token and the steps share a margin, because a
flooded chain of 8 blocks took 0.37 s per step of an allowed 0.38. With a limit of 1.6 instead of the present 1.7, that margin raised the simulated refusals from about 6% to 8%.

## More standby chains, and earlier rounds

In both runs at full size, the 15 gateways of a new leader used 0.55 to 0.8 cores, and refused mostly for a route's deadline. So the chains were the limit. With one extra block per member, a long model's standby chain
often lacked a block, and shared that holder with the chain that it should relieve. Blocks now have [two standbys](chain-repair.md).

The options were `surge --duration-s 24 --stolen-share 0.08 --token-s 0.00004 --max-prompt-stretch 3 --kernel-s 0.26 --block-count 8 --surge-rate 33`. No request was late.

| Refused, % of all requests | Seeds 0 to 7 | 10 to 27 |
|---|---|---|
| 0.87 standbys per block | 2.97 | 4.90 |
| Two standbys, of which one forms a chain | 1.40 | 1.46 |
| **A second chain, once the first two each have a prompt load of 0.2** | 0.71 | 0.42 |
| The second from a load of 0.15 | 0.33 | 0.41 |
| Both from the same moment | | 0.31 |

The last two open routes that a smaller surge does not need. In the overload, one chain of standbys had 33.8% on time and 0.39% late, and two had 33.6% and 0.46%, on 12 seeds. With 0.15, 4.4% were late on six seeds.

Placement plans a large co-op every 2 s, and now also once a model's average demand has doubled. `python -m benchmarks.control_plane --members 2400 --gateways 16 --models 16 --phases demand` ran the real services with simulated members
on six cores. Each row is the mean of ten changes of leader in one run.

| New holders that front ends see after | 2 s | 3 s | 4 s | 5 s | 6 s | 8 s |
|---|---|---|---|---|---|---|
| Regular rounds | 14 | 67 | 91 | 105 | 130 | 185 |
| Early rounds | 45 | 62 | 108 | 138 | 145 | 208 |

That is about half a second, and two shorter pairs of runs, which counted chains, showed no clear gain after the first 3 s. My first rule compared the latest report instead of the average. It could start a round that moved nobody, and postpone the next.

Whole chains of standbys at gateways that do not run the model would also spread a surge over more gateways. They are not built, because front ends would have to learn of them and of the surge.

## Wrong guesses

- **The send window of 48 KiB throttles the holders.** A frame's time on their links rose only from 21 to 28 ms. It does matter on new links.
- **Churn defers placement's moves for 30 s.** Only a member that is new to the registry does.
