# Token messages instead of HTTP forwarding

This supersedes HTTP forwarding, its delivery reports and its health probes, which the `bugs/*forward*` entries describe.

## Problem

With [one scheduler per member](partitions.md), about 99% of requests at full size arrive at another gateway than their scheduler. Forwarding them cost a second
TLS connection per request, and a second write, a read and HTTP parsing per token. The forwarding gateway saw only bytes, so it needed a signed header, reports by
byte offset and a probe of the other's API. Fourteen bug reports concern that path.

## Design

[The protocol](../docs/protocol.md#token-streams) has the messages. `Generation` still drives an `OutputSink`, which is now the scheduler's end of a stream.
The alternatives were not built, except for the ticks.

| Choice | Alternative | Reason |
|---|---|---|
| A gateway sends itself the same messages, one loop iteration later | Direct calls | There is one path to test. A direct answer could also end an attempt while it handles a member's frame. |
| The scheduler knows the stop tokens | Only the front end stops | Most answers end with one, and each would compute at least one unpaid position. |
| After a stop string, the attempt ends with its next token | It ends at once | That is the ordinary end, after which the prefix is retained. The result then waits for one more step. |
| The front end computes a grammar's masks | The scheduler loads the tokenizer too | The mask is requested with the token before it, so its round trip overlaps with the members' step. |
| The scheduler asks which tokens are released before it discards any | It uses the last acknowledgement | That is late, so a chat with tools would fail where it could be computed again. It costs such a stream one round trip at its end. |
| A stream ends with its connection, and only the close is repeated | Numbered messages, resent on the next connection | No token needs to be kept for resending, and the charge is still exact. |
| The fair shares are at the scheduler | At each front end | Only the scheduler sees all of an account's generations. |
| A client that is 2,048 tokens behind loses its stream | Its attempt pauses | A paused attempt would hold its members' caches and audit windows. The limit is the earlier one. |

## Measurements

Old is `43f4a20` and new is `c1456a4`, whose longest tick was 100 ms. They ran alternately, three times each, on 5 cores of a machine with a load average of 50 to 75.

`python -m benchmarks.token_path` has two gateways, HTTPS, and a timer in place of members, checks and ledger. The figures are CPU ms of both gateways per request
of 1,155 + 211 tokens. These runs overlapped in time, on the same 5 cores.

| | 400 streams, a token every 200 ms | 250 streams, every 40 ms |
|---|---|---|
| Forwarding | 39.7, 65.7; five more runs failed | 44.7, 37.9, 34.2 |
| Messages, no tick | 18.2, 18.4, 18.1, 18.4, 24.1, 18.5 | 18.5, 17.9, 17.1 |
| Tick of 100 ms | 16.7, 19.4, 14.7, 15.6, 15.8, 15.1 | 10.7, 11.1, 10.2 |
| Tick of 250 ms, now the longest | 13.0, 13.6, 13.5 | |
| Tick of 400 ms | 12.0, 11.4, 11.2 | |

The two failed runs whose error was kept timed out while opening connections to the serving gateway. A tick saves a write to the client only if it exceeds the time
between tokens, so at 200 ms the shorter ticks save only messages. Those matter more with many gateways than with two. What 250 ms costs in late requests was not measured.

`benchmarks/inference.py` ran whole co-ops of `tiny` models on SQLite, in which three quarters of the requests cross gateways if there are four.

| Work | Figure | Old | New |
|---|---|---|---|
| `--steady full:8:30`; 4 gateways, 4 models, 32 members | Gateways' CPU ms per request | 113, 119, 117 | 101, 105, 93 |
| | Members' CPU ms, which shows the machine's noise | 362, 399, 369 | 369, 401, 319 |
| `short:600:10`, an overload of that co-op on 4 cores | On time, per second | 412, 371, 423 | 498, 447, 478 |
| | Gateways' CPU ms per request | 5.5, 5.8, 5.7 | 4.1, 4.3, 4.1 |
| | Refusal p50, ms | 118, 213, 165 | 55, 80, 50 |
| | Refusal p99, ms | 377, 1,481, 1,717 | 1,441, 1,006, 335 |
| `medium:2:15`; 2 models, 12 members, 4 gateways, 3 cores | First token p50, ms | 14.9, 14.6, 16.7 | 13.8, 13.9, 12.3 |
| The same with 1 gateway, 2 cores | First token p50, ms | 10.9, 13.2, 12.6 | 12.0, 12.5, 13.2 |

**The target of 25 ms for both halves is missed by a factor of four.** The token path alone takes 13 to 18 ms. At 8 requests/s, a gateway has too few streams for a tick, and
its fixed work is divided among 2 requests/s. The rest was not profiled here. Refusals also miss 100 ms at the 99th percentile, with all cores busy.

## Tests, and what went wrong

`tests/gateway/test_token_streams.py` runs both real ends in virtual time, with seeded delays, outages, lost connections, repeated messages and slow clients. Three
deliberate defects each fail it. It found that a scheduler kept a half-open connection's state. It has no tool calls, which `tests/api` covers: every billing test there
now runs with a local and a remote scheduler.

- A temporary refusal first became an exception type of its own. That hid the original type, so a batch retried a stopping gateway, and a convicted member's answer was not repeated. It is now an attribute.
- An interim record could precede the acknowledgement of its tokens, and the next one was then 25 s later. It is now scheduled at once in that case.
- The first prefetch of masks also followed a token that no mask had allowed, which failed the grammar.
- The request ID arrives with the admission, so a stream sends no keep-alive comment before that. Its headers would name another ID.
