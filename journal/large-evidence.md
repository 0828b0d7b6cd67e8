# Evidence of tens of megabytes

## Problem

Every load test used `tiny` or `small` blocks, whose evidence is 27 kB to 4 MB. At a hidden size of 4,096, a `full` job's is 45 MB. A reread
of the code found these faults. They were reproduced with the real classes on loopback, with scaled sizes or through a throttling
relay. No model of that size was run.

| Fault | Before | Change | After |
|---|---|---|---|
| Checks were written without backpressure. Above 256 MiB unsent, the gateway closed its own connection, and all retried together. | 0 verdicts for 8 checks | A message over 1 MiB waits for the write buffer | 20 for 20 |
| Pings, receipts and other fetches timed out behind an upload. | 1 of 16 fetches of 1 MB at 1.05 MB/s | Timeouts allow for earlier responses | 16 of 16 |
| Replies that came after their timeout counted as a flood. | 0 of 180 checks of 4 MB passed after a stall | One late reply is free | 180 of 180 |
| A job was discarded, silently, 10 minutes after its last step arrived. | | Retention allows for the slowest prefill | |

## Three rules for the timeout

| Extension | Result |
|---|---|
| The size of the pending large responses, at 1 MB/s | A member gained by ignoring four fetches: the watchdog took 17.4 s instead of 1.0 and blamed nobody, and a withheld receipt cost 28 s instead of 7.5. |
| The bytes that arrive, up to the size of the pending responses | Silence gains nothing. But after a 3 s stall, retries queued behind responses that were no longer pending: 9 to 16 of 16 honest checks ended as unverifiable. |
| **The bytes that arrive, up to the size of all earlier requests, each byte once** | 560 of 560 checks passed on slow links with stalls, against 2 at first. Padding delays a receipt by 24 s with four fetches of 4 MB, or 55 s with their retries. The watchdog's own call is never extended. |

The first rule for retention was also too wide. It kept every unreleased job for the prefill's allowance, about 45 hours for a 70B model,
and a fenced gateway releases nothing. Only jobs that may still wait for a prefill now get it.

## Not built

Fragmenting large messages, so that pings and steps pass them, would also avoid the failovers during an upload. It changes the wire
format, which members of 0.1.0 could not read.

## Edges on the gateway's disk

A gateway peaked at 1,668 MiB on one prompt, and at 888 under overload ([large blocks](large-blocks.md)). A check held both edges, and
encoding its call copied them twice. A stream kept its last edge in memory, at 32 KiB per token. A span decoded whole edges to float32.

An edge above 2 MiB is now fetched and hashed in parts, into an unlinked file, and a stream's last edge goes there from 256 KiB (`69e1267`). The transport splices
such a file into a call as it sends the chunks, so the wire format and the replicas are unchanged. Replayed edges return into files, and spans and
screens are scored in tiles (`c58ddf5`). If the disk fails, the bytes stay in memory, so that no member appears to withhold them.

`python -m benchmarks.gateway_memory`: hidden size 8,192, four members on 8 cores, three alternating runs.

| Case | Peak MiB at `cf87353` | At `40c1c2f` | Seconds until checked, before | After |
|---|---|---|---|---|
| 8,000 + 4 tokens | 903, 903, 903 | 108, 107, 106 | 31, 33, 32 | 25, 21, 28 |
| 16 requests of 24 + 1,500 | 1,125, 1,149, 1,160 | 113, 115, 114 | 59, 83, 104 | 68, 76, 93 |
| 2,048 tokens, fully verified | 378, 344, 345 | 108, 108, 108 | 8, 11, 10 | 7, 8, 9 |
| 8,000 tokens without inner edges | 740, 740, 740 | 109, 107, 107 | 138, 169, 149 | 109, 136, 119 |

The two original set-ups were not repeated. The alternative, a replica that fetches from members, needs a relay for outbound-only ones anyway.

Stand-ins rarely reach these paths, so 91 end-to-end tests ran once with parts of 1,088 bytes and tiles of 5 rows. One failed, and not by this change: its reference
differs from any int16 chain on one prompt (`5278e2f`).

Still whole in memory: a screener's output; the output edge of a span with experts, and the inherited input of a resumed one; the final states that a replica
judges or scores; and relayed steps that their receiver has not read, up to 256 MiB per connection.
