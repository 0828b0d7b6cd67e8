# Dialling, listening and stopping failed on ordinary networks

**Found by** a model-run search of other projects' bug reports, each reproduced in network namespaces.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| No connection if a name's first address drops packets, or its name server is slow | The lookup and all addresses shared 5 s, in sequence | aiohappyeyeballs, since uvloop has no Happy Eyeballs; lookups outlive their callers | `tests/transport/test_sockets.py` |
| IPv6 was refused, or excluded IPv4; a Debian host name listened on 127.0.1.1 | One socket, whose family was guessed from the text | One socket per address | The same |
| A store node that moved stopped the co-op at the next restart | gRPC dials for 20 s, and resolves every 30 s | 4 s and 0.5 s | `tests/networks/` |
| etcd would dial its peers through `HTTPS_PROXY` | It inherited the variable | It is removed | `tests/store/test_etcd_flags.py` |
| A stopping gateway dropped uploads and pooled connections | aiohttp discards input once its shutdown begins | `frontend/draining.py` runs first | `tests/api/test_draining.py` |
| Commands stayed on a gateway that hung or answered 503 | Only a refused connection tried the next | Staggered probes, repeated while a request waits | `tests/cluster/test_api_client.py` |

**Rejected.** One dual-stack socket: IPv4 clients would have mapped addresses, which all share one /64 in the API's limits. Refusing a name that resolves
to loopback: the operator guide's commands would fail on a stock Debian machine.

**Cost.** A gateway with idle connections stops 0.3 s later. A command sends one more request, to `/healthz`.
