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
