# The swarm's scheduler

## Problem

With equal uplinks, a storm meets its lower bound only if the origin never repeats a chunk and every uplink is always
busy. Tuned libtorrent takes 1.56 to 1.60 times the bound on 16 members. My guess at the cause: a downloader requests
chunks long before the source has bandwidth for them, so a rare chunk waits in a queue while other uplinks idle.

Unless stated, figures are `last_s` for 100 joiners, 10 shards of 1 MiB in 64 KiB chunks and 0.5 MiB/s uplinks (bound
20 s), on tmpfs and 8 shared cores, two storms at a time. Differences under about 1 s are noise. The variants are in
`experiments/swarm/`.

## Who chooses, and when

The uploader chooses when its limit has room, and offers; the downloader accepts or declines.

| Variant | Runs |
|---|---|
| **Offer when there is bandwidth, rarest first** | **22.7, 22.7** |
| Commit as soon as a link's window is open, then queue (what pipelined requests do) | 32.5, 30.6 |
| Random chunk | 22.9, 22.4 |
| Lowest index | 24.2, 24.3 |
| One candidate per offer instead of four | 22.4, 22.8 |

Late commitment is the whole gain: without it we land on libtorrent's 1.55x. Two guesses were wrong. Rarest-first
does no better than random in a healthy swarm, and extra candidates show no gain on loopback. I kept both without a
measurement that supports them: rarity is what replicates a chunk before its only holder leaves, and a decline costs
a round trip, which loopback does not have.

## Which peer

| Peer that gets the chunk | 55 outbound-only (bound 24.4 s) | 10% bad sources, 10 crashes, origin lost |
|---|---|---|
| Random | 31.3, 31.6 | 27.5 |
| The poorer of two random peers | 29.4 | 23.9 |
| The most deprived | 26.6, with 1.26 origin copies | 23.9 |
| The most deprived peer first, then its rarest chunk | 26.5 | 24.2 |
| **Most deprived 80% of the time; the origin chooses at random** | **27.3** | **23.0** |

Outbound-only members can download only from listening ones, so those must favour them; deprivation finds that without
a flag. A pure rule would let a peer that claims to have nothing take a whole uplink, hence the random share.

## When the origin repeats a chunk

It must repeat chunks that went to a staller, but should otherwise leave the work to members. With equal uplinks every
rule gave about 1.0 copies, which hid the problem until I gave the origin 10 MB/s.

| Rule, with the fast origin | Origin copies | `last_s` |
|---|---|---|
| Serve like a member | 17.4 | 19.4 |
| A peer unsupplied for 1.25 s is served from then on | 1.8 with random peers; 5.2 with most-deprived | 21.6; 21.2 |
| It is served for 2 s | 3.0; 10.5 on 30 shards | 21.7; 56.3 |
| **Its allowance starts at one chunk and doubles every 0.4 s** | **1.05 on 30 shards** | **62.5** |

The origin's neighbours are the best supplied nodes, so members rarely choose them, and they look starved. The last
rule costs 11% in time for a tenth of the co-op's bandwidth. With faults it took 24.9 and 26.6 s against 23.0 to 26.2.

## Chunks that do not spread

With equal uplinks the origin needs the whole storm to send one copy, so "the origin is lost after one full copy" tested
almost nothing. With an origin 10 times faster it should be lost after a few seconds, and in the first run it was lost at
23.7 s of 24.9. A chunk that the origin gives to a staller counts as sent, and the starvation rule repeats it only when
members run out of everything else. Until then the swarm depends on the origin without anyone knowing.

The origin sees its peers' bitmaps. Once all chunks are out, it now repeats the rarest while they are on fewer than 1/*k*
as many peers as the mean chunk. The rule has no timer, so it needs no estimate of the members' bandwidth.

| 60 joiners, 3 tampering, 3 stalling, 6 crashes, seeds 0 to 2 | Origin lost at, s | `last_s` | Origin copies |
|---|---|---|---|
| No such repeats | 24.1, 22.3, 3.3 | 25.7, 24.5, 23.3 | 1.12, 1.23, 1.04 |
| **k = 4** | **7.2, 7.6, 5.3** | **23.3, 23.4, 23.2** | **1.21, 1.13, 1.16** |

In two runs with 80 joiners the old rule was lucky both times (3.7 and 4.4 s, against 6.3 and 9.1 s), presumably because no
staller was among the origin's few peers. There, without faults, k = 4 cost 1.09 and 1.10 copies, and k = 2 cost 1.57 and
1.46 and gained nothing. With equal uplinks the rule costs 0.01 to 0.05 copies, and the origin is still needed until the end.

The old lower bound assumed that the origin uploads throughout, and so was too low for these runs (17.1 s instead of about 19).

## Mistakes

- The first 16-member run took 20.33 s against a bound of 20.48 s. The token bucket gave an initial burst, and
  loopback delivered each chunk at the start of its time slot. Now idle time earns nothing and a chunk leaves at the end
  of its slot, as on a real link.
- A claim that expired after 1 s did not protect the endgame: a staller could reconnect and claim the chunk again
  before an honest source heard that it was free. Found by reading. An abandoned chunk is now never reserved again.
- 500 processes on 8 cores are limited by CPU, about 2.3 ms per 64 KiB chunk. Sending bitmap updates every 0.7 s
  instead of 0.25 s, which I expected to halve that, gave only 74.1 to 72.5 s.
- On a saturated machine, four 500-member storms convicted only 0 to 17 of 25 tamperers. The logs showed the coordinator
  and the replica losing their leases; in a later run the coordinator waited 7 s for a core per second that it ran.
  Repeating inconclusive audits did not help, nor did `nice` while each joiner had its own session and so its own
  scheduling group. With the joiners in one group, one run convicted all 25.
