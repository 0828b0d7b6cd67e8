# Slow gateways were fenced 14 times in a minute

**Found by** the run with faults on 6,032 members and 147 gateways at 2,000 requests/s (`ffb17c7d`). One machine with 7 gateways kept a third of its CPU time for 60 s.
The first was fenced after 7 s. Each then needed 7 s or more to notice, claimed its log, and most were fenced again before their next batch. Their checks entered the ledger up to 48 s old, and 2,700 streams were closed and continued.

**Cause.** The etcd client ran on the gateway's event loop. One gRPC round trip takes 6 iterations of that loop, for the attempt's task, gRPC's own task, its completion socket and the futures between them.
A confirmed write takes two round trips. So with iterations of 0.35 s, a head is older than the adoption timeout of 4 s, however fast the store is. The client also resends after 0.42 s and fails after 5 s,
so the gateway sent extra copies, and logged that the store was unavailable.

**Fix.** A gateway's etcd client runs on an event loop in a thread of its own, `shardex.store.threaded`. A call takes 2 iterations of the gateway's loop, whatever its round trips.
That loop still starts every append, so a gateway that hangs, dies or is cut off is adopted as before. No timeout and no transaction changed.

Three etcd nodes on loopback, 4 shared cores, and a busy loop in place of streams:

| Iteration | Measure | On the gateway's loop | In a thread |
|---|---|---|---|
| 0.4 s | A write; a read (two runs) | 4.8 s; 2.4 s | 0.8 s; 0.8 s |
| 0.5 s | A ledger writer beside a healthy one for 25 s, in each of three runs: commits, fences that it noticed, longest gap | 1, 1, 18 s | 16, 0, 2.0 s |
| 1 s | The same, once | 1, 0, 14 s | 8, 0, 4.0 s |
| 3 ms, 67% busy | A write's median, with 10 writes/s and 20 reads/s | 12.8, 12.0, 15.1 ms | 10.8, 12.3, 15.8 ms |
| | The process's CPU per unit of the loop's work | 120, 114, 126 µs | 113, 123, 133 µs |

Two real gateways with 4 members, at 10 requests/s of 8 + 8 tokens on the same cores, took 16.1, 20.4, 19.5 and 22.3 ms of CPU per request before, and 18.5, 18.9, 22.9 and 20.2 ms with the thread.
The difference of the means, 0.5 ms, is within that noise. The fix has not run at full size yet.

**What remains.** A commit cycle takes 3 to 4 iterations, and 2 more with a withdrawal, so iterations near 1 s still reach the timeout. The meters of the loop's CPU time no longer include the store client.

**Rejected, without a measurement.** A longer timeout for a gateway that placement hears would leave its records and key checks as late, and placement published the outage only after the first fence.
A separate heartbeat key would do the same, and could keep a writer alive that commits nothing.

**A wrong guess** was that each commit reads the accounts' funds. It does so only when a withdrawal is due: at most a few keys per second in the whole co-op, before the fences.
The frequent calls are the ring's poll (801 messages/s), the confirmations (720) and the appends (473).

**Test.** `test_gateway_writes_its_head_while_its_event_loop_is_blocked` in `tests/store/test_threaded.py`.
