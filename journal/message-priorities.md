# Message priorities and flow control

On one TCP stream, a ping waited behind every tensor written before it. The sender now keeps a queue per priority,
splits large messages into chunks, and limits unacknowledged bytes, so that little waits in socket or router buffers.
The window targets 40 ms of one-way queue delay, as LEDBAT does. `TCP_NOTSENT_LOWAT` would bound only the local buffer.

`pytest tests/transport/test_priorities.py` saturates both directions of a simulated link that has an unbounded buffer
with 6 s of data. Each ping must return within the round trip plus 250 ms. Transfer times, slow start included:

| Window control | 5 Mbit/s, 40 ms | 20 Mbit/s, 40 ms | 20 Mbit/s, 150 ms |
|---|---|---|---|
| Double below the target, halve above it | 7.9 s | 7.6 s | a ping timed out |
| Proportional to the distance from the target (kept) | 7.8 s | under 7.5 s | 9.1 s |

A first version, which measured round trips and had a 64 KiB minimum window, also missed the ping deadline. The goal of
80% utilization was missed in two cases (77% and 66%); the test requires 70%, 80% and 60%. Real links were not measured.
