# Thousands of members dialling at once

## Problem

Every member redials when a coordinator restarts, and all of them do after an outage. I tested it with
`python -m benchmarks.control_plane`, whose simulated members are the real `CoordinatorLink` with their own certificates.
In the first run, 64 of 6,000 had a lease after about two minutes, and the 65 real nodes had lost theirs.

Only 3 cores were available. In the runs below, the store, both coordinators and all other real nodes share one of them,
and the simulated members have the other two. A coordinator then gets about a third of a core, so 2,000 members stand in
for 6,000.

## What I tried

| Design | Time until 2,000 simultaneous members have a lease |
|---|---|
| One read and one write per new member; uvloop's listener | 412 at 20 s, then 0 from 40 s until I stopped it at 100 s |
| The same, with paced handshakes | Stuck at 1,000; stopped unfinished |
| Batched row writes; uvloop's listener | 67.6 s. Two more runs were stopped unfinished; one of them shared its cores with tests. |
| Batched row writes and paced handshakes | 33.5, 30.9 and 19.2 s, with no lease lost. 121 s and 268 lost leases while three test workers shared the cores. |

**Batching** (`coordinator/member_rows.py`) is what makes it converge. A member's first report used to make its own store
calls. A thousand of them timed out together, were retried, and starved the poll on which every lease waits. The profile
showed nothing but gRPC calls. Now one task writes 50 rows per transaction, and enrolment has at most 8 calls in flight.

**Pacing** (`transport/paced_listener.py`) halves the time again. It accepts everything, begins two handshakes per loop
iteration, and takes the newest first. In arrival order, an overloaded listener always works for the client that is about
to time out.

## Wrong guesses

- I blamed the handshakes alone, because the first profile was nearly all `do_handshake`, and wrote the paced listener
  first. It did not help until the store calls were bounded.
- The commit of that listener says that no member of 6,000 got a lease in 60 s. That run was limited by the benchmark:
  3,000 clients in one process need more than the 20 s handshake timeout for their own side. With the paced listener it
  gave the same result. The table uses 1,000 clients per process, with their TLS contexts built beforehand.
- A renewal used to be abandoned after 5 s. Under load, grants arrived later than that and were discarded, although a
  lease is timed from its request and they were still good for 15 s. Now the node asks a second coordinator after 3 s and
  accepts either answer.
- I then closed the connection after a 15 s timeout, to get away from a paused coordinator. In an overloaded run the
  connection count fell from 6,000 to 4,850, and the surviving coordinator went to 100% CPU. The connection now stays open.

## At 6,000

With arrivals spread over 140 s, the two coordinators used 23% and 18% of a core, and 265 MiB each. After one was killed
the other used 30%. The restarted one had all 6,000 back in 77 s on the shared core. No lease was lost, there or while a
coordinator was paused.

A restart of every coordinator at once still expires leases: the handshakes take longer than 20 s. TLS session resumption
would shorten them, and is not built.
