# Restarts, slow answers and sites

## A stopping gateway

A gateway ended its requests 9 s after SIGTERM, so a rolling restart failed two thirds of the chat streams. A stock client cannot reconnect, so the process that has its connection must stay.

| Choice | Alternative | Reason |
|---|---|---|
| It gives its partitions away at once, and keeps its clients for up to 30 minutes | Passing the sockets to the new process | TLS state cannot be passed, and a machine may be going down. |
| The streams that it schedules finish there | Continuing them elsewhere at once | All of them would be recomputed together. The price is that their members pause at each draw. |
| It repeats its last heartbeat meanwhile | Sending it once | A coordinator that restarts would take it for lost. |
| SIGINT, or a failure of the engine, ends the wait | A setting | `up` must stop promptly, and yet its gateways must drain when someone else signals them. |

The alternatives were not built.

Three gateways were restarted in turn behind HAProxy 2.6 and nginx 1.22, with the operator guide's options but plain HTTP. There were 30 slowed members, 3 models and etcd on three saturated cores, and OpenAI's SDK sent
2.5 requests/s without retries, a fifth of them not streamed. The gateways took 13, 61 and 44 s to exit. Of 347 requests, 344 completed and 3 got 429; none failed after it began. No first token took over
0.71 s, and the account was charged exactly the price of the tokens. An earlier run with longer streams, in which one gateway took 179 s, was cut off before it reported.

One of 48 streams later failed in a rolling restart on saturated cores, because its continuation was refused for 30 s: new requests took the capacity that became free. At full size, a few streams failed about 30 s after a fault too.
Admitting every continuation at once would recompute a lost chain's streams together, and make the others late. So one is admitted beyond the limits of load only after 10 s, and new requests are refused instead. In one restart at 6 requests/s afterwards, all 98 open streams were on time; those cores were only half busy, so only a test has forced the refusals.

At `e9f782d8`, the co-op and the clients of `stream_faults.py` ran behind each balancer, with plain HTTP, beside other load on the same cores. Each cell is one run of 240 requests, and every token was paid once.

| Failed: stock, resuming | HAProxy 2.6 | nginx 1.22 |
|---|---|---|
| All nine gateways restart, three at a time | 3, 3; then 0, 0 | 0, 0 |
| A gateway is killed | 2, 0 | 2, 1 |

HAProxy's six failures were its own error pages for new requests. `leastconn` presumably gave all four tries to the stopped gateways, which the checks mark only after 6 s. The second run marks one at its first refusal, as the guide now does.
The resuming failure at nginx was an error page too. The proxy tries again after a 502, and the load generator does not.

## Slow answers

OpenAI's Python SDK gives up after ten minutes without a byte.

| Option | |
|---|---|
| Informational responses (100 or 102) | They keep the status open, but I did not expect every client and proxy to skip them. Not tried. |
| 200 at once, then spaces | Every refusal would lose its status. |
| **200 after four minutes, then spaces** | A later failure cuts the connection, which clients report as an error. |

An answer of 657 s reached the SDK with its default timeout through a second gateway, and its four members were paid by the requester. At `f6f42380`, so did one of 660 s through HAProxy.

## Sites

Archiving and publishing still wait only for two machines. If they waited for two sites, the loss of one of two would fill the store with receipts.

Unless its client resumes, a stream whose prefix is worth reusing may have both halves at one site. Its scheduler must be the same from every gateway, or a later turn would pay for the whole conversation again.
