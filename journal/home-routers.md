# Members behind home routers

## The problem

`shardex join` accepts no connection, and two such members could exchange nothing. With every member at home, each token crossed the gateway
at every block, and the origin sent every copy of a model. The published figures assumed members that accept connections.

## The options

A prototype linked two hosts behind nftables routers, 40 ms apart, 20 times per cell. CPU is that of both ends, without delay.

| | Port-preserving pairs | With one peer 150 ms late | CPU µs per 2 KiB message | MB/s |
|---|---|---|---|---|
| **TCP simultaneous open, with the existing TLS** | 80 of 80 | 80 of 80 | 95 | 623 |
| iroh 1.2.0, without its relay | 80 of 80 | 60 of 80 | 745 | 6.5 |
| aioice 0.17.3 with aioquic 1.12.2 | 80 of 80 | 60 of 80 | 606 | 2.8 |

None linked a random-port router with another router. Only a forwarded port did, so port mapping was added too.

## Decisions

- **A new port per link.** One standing port, shared with the service connection, needs no observation. But it allows one connection per pair,
  and a downloader opens one per file.
- **A plain observation with a MAC, on the node port.** A TLS connection from each new port would cost a coordinator a handshake for each end of each link,
  and would look like a second process of that member. A separate port would change every operator's firewall. Trusting a port that the member
  names fails on routers that map consistently but do not preserve ports.
- **Only observed hosts are dialled.** A member on a private address could name any host before. The cost is that a member on the services' LAN
  can no longer be dialled from outside.
- **The tracker's key replaces a shard link's ticket.** The coordinator already holds the authority's key, so it gains no power.
- **A failed link changes no chain.** Caching failures would route around routers that defeat traversal. But a member could then refuse each neighbour
  until its colluder came up. Members still influence their neighbours by their kind, such as IPv6 only.
- **Any exchange of tails that adds a direct edge.** The first rule needed both edges to become direct. It never paired two random-port members
  with each other, which frees two traversable ones.
- **UPnP alone,** with async-upnp-client. It is imported only behind NAT. Its own `IgdDevice` sends `0.0.0.0` for "any remote host", and ignores a missing
  action, so its actions are called directly. It has run only against the mock in `benchmarks/home_networks/`.

## Measurements

`benchmarks/home_networks/`, on 3 cores of a busy machine, two runs at a time. Old is `066d9f5`; new is `24349e8`, or `77a8370` where marked.
Inference is a `tiny` stand-in in four blocks, with 24 + 16 tokens, four streams and no drafts. The MTU is 16,000, and links have no loss or bandwidth limit.

| | Old | New | Limit |
|---|---|---|---|
| ms per token, 8 port-preserving members | 195, 170, 168 | 106, 106, 105; at `77a8370` 105, 105, 105 | 100: five hops |
| The same, public members | | 122, 145, 105; at `77a8370` 104, 105, 120 | 100 |
| Storm of 12 port-preserving joiners, 8 MiB at 2 MiB/s, s | 48.4, 48.4, 48.4 | 4.6, 5.0, 4.7 | 4 |
| Its origin copies | 12 | 1.05, 1.05, 1.02 | 1 |
| Storm of 20 port-preserving joiners, 30 MiB at 1 MiB/s, s | | 31.1, 31.0, 30.9 | 30 |
| The same, public | | 31.3, 31.2, 31.1 | 30 |
| The same, 4 public, 12 port-preserving, 4 random-port | | 36.8, 38.0, 35.6 | 30 |
| Direct edges of 3 public, 10 port-preserving, 3 random-port | | 79%, 91%, 91% | |
| Links back after a 3 s restart, s | | 1.1, 1.1, 1.3 | |
| The same with a new address | | 3.0, 2.5, 1.1 | |
| ms per token in three regions, and the best chains' network time, at `77a8370` | | 136 and 130; 168 and 130; 146 and 85 | |

All public edges were direct too; their slow runs are unexplained, and other work shared the machine. In single runs, four random-port members took 170 ms per token
over IPv4, and 107 ms once they also had IPv6. The last run in three regions used only two of its three chains.

## What failed, and wrong guesses

- After a change of address, a member's first job on direct edges came 78 s later, although it had reconnected within seconds. Its old links stay open for
  20 s, because the peers' routers drop the packets without a reset. The likely rest is that a failure on such a link relays the member's next 100 jobs.
  The member now closes its links when it observes the change. The benchmark now times the links themselves, so that first job has not been timed again.
- The first restart benchmark passed without disturbing a stream: all ran on the other chain. The streams now start apart.
- The first figure for regions, 92 ms, beat the "best" 145, because a closed loop finishes more requests on fast chains. Chains now count equally.
- A test of a moved store node failed before the move. gRPC's own resolver asked an unreachable name server for IPv6, although `/etc/hosts` had the name.
  The client now uses the system's resolver.
- The restart benchmark passed undisturbed again once jobs filled one chain before the next. It now restarts the router whose links carry the streams.

## Regions

Chains ignored distance, and took up to 1.7 times the best chains' network time. We had left that, because a member can inflate any round trip to choose its neighbours.

| Option | Why not, or result |
|---|---|
| Sort by the round trip to the scheduler | Two regions at the same distance look alike. Not built. |
| Minimize the sum of the links' round trips | A member that delays packets to all but one holder gets that neighbour, and can aim the [fines of its followers](coalitions.md). Not built. |
| Exchange tails only if both edges get shorter | A member can then only veto. But with three regions, an exchange often shortens one edge alone. Not built. |
| Connected components of the pairs under 60 ms | **Chosen.** Honest members connect a region around a liar. Holders near their scheduler need no measurement, so a co-op in one region opens no further link. |

Two colluders can still form a region of their own, and become neighbours if they hold adjacent blocks at one scheduler. No rule can tell them from two honest members on a remote island.
They could do so before, by both having only IPv6, and the [cheating trials](coalitions.md) already run colluders as neighbours.

`inference preserving=12 --regions 3 --requests 36`, alternately on 2 cores. Each run draws its own placement, so each has its own best network time.

| ms per token, and the best chains' | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `107da071` | 199 and 145: **1.37** | 197 and 160: 1.23 | 151 and 130: 1.16 |
| `4783e417` | 122 and 115: 1.06 | 138 and 130: 1.06 | 136 and 130: 1.05 |

## Mixed routers

A random-port member links only with a listening one, so two in an inner block need two listening members in each adjacent block. No arrangement of chains can supply those.
Placement now breaks its ties by the kind of router, which a member reports after its first survey. A simulation of 2,000 orders of arrival, one member at a time, with the production `Arrangement`:

| Public, port-preserving and random-port members in 4 blocks | Before: mean share of direct edges, and co-ops below 85% | After |
|---|---|---|
| 3, 10, 3 | 84%, 63% | 90%, 33% |
| 4, 12, 4 | 85%, 38% | 92%, 5% |
| 8, 24, 8 | 89%, 20% | 93%, 1% |

With 16 members, a second relayed edge of 12 is already a miss. `inference public=4 preserving=12 random=4`, on 2 cores:

| Direct edges | Measured | What the blocks' holders allowed |
|---|---|---|
| `107da071`, by jobs | 83%, 86%, 93% | 80%, 93%, 87% |
| `4783e417`, by jobs, alternating with those | 89%, 100%, **83%** | 87%, 100%, 87% |
| `4783e417`, with chains counted equally | 93%, 100%, 100% | 93%, 100%, 100% |

Three runs cannot show this gain; the simulation does. A count by jobs mostly measured which chains 25 bursts had drawn, so we changed the benchmark after the 83% run. Every member had jobs in all nine. Without pauses between the bursts, one of five chains had no turn in about 50 s; under such load, all have one within 480 s.

| Rejected, not built | Why |
|---|---|
| Give random-port members the first and last blocks, which have one inner edge | A member could choose to see prompts, by claiming such a router. |
| Shorter turns for chains with relayed edges | Their other members would earn less for a neighbour's router. |
| A further holder for a block that lacks a kind | The other blocks would then limit the model's capacity. |

The other rows at `4783e417`: 105.5, 106.2 and 105.1 ms per token behind port-preserving routers, and 105.6 in one run of public members. Their storm took 30.9 s, and the mixed one 35.7, 37.1 and 37.8 s.
In six restarts, streams paused for 1.5 to 1.8 s, and links returned after 1.1 to 1.5 s.

## What stands in the way

- **Placement ignores regions.** With a whole chain in each, the benchmark's tokens would need 85 ms, against 115 to 160 for the best chains of the holders that it drew. A region is known only
  once its members have a scheduler, and changing a block then costs a download.
- **Partitions ignore routers and regions.** A scheduler arranges only its own holders. One with a single chain of a model has no choice, and by calculation 72% of the mixed edges are then direct.
