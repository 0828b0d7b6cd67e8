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

## What stands in the way

- **Mixed routers.** The 79% run had two random-port members in an inner block, beside blocks with one public member each. No arrangement helps that. Placement
  could give such members the first and last blocks, which have one inner edge. But a member could then choose to see prompts, by claiming such a router.
- **Regions.** Chains ignore distance. The scheduler knows only its own round trip to each member, and a member can inflate any round trip to choose its neighbours.
