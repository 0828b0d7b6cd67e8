# Direct or relayed edges

Both are one code path: an edge is relayed when its members have no link, or either is watched or supervised.
`relay_all_edges` forces it everywhere.

32 vCPUs, loopback, etcd, 40 `tiny` models, 750 members, `short`. The relayed figures are one run with 12 gateways; the
direct ones are three runs with 10.

| Offered/s | Edges | On time/s | First token p50, ms | Gateway CPU ms | Member CPU ms |
|---|---|---|---|---|---|
| 1,000 | direct | 1,000 | 56 to 67 | 3.6 to 4.2 | 8.2 to 9.8 |
| 1,000 | relayed | 1,000 | 57 | 7.0 | 11.6 |
| 2,000 | direct | 2,000 | 70 to 108 | 2.9 to 3.1 | 6.3 to 7.1 |
| 2,000 | relayed | 1,617 | 344 | 4.9 | 11.3 |

At commit d790583, with 12 gateways, the relayed run gave 1,802/s at 4.5 and 10.0 ms, and direct edges 2,048/s at 2.8 and 5.9.

We expected the gateway's cost to rise. The members' cost rose by more, because a batch that is split among the gateways
does not arrive at the next member as one frame. Over a network, relaying also doubles the hops per token; docs/scale.md
has that comparison. Direct is the default. Relaying is the fallback, which also means that no step ever waits for a TLS
handshake.
