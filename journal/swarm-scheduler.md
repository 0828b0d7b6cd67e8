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
