# Starting hundreds of members on one machine

## Problem

`shardex up --members 750 --standin-count 40 --gateways 2` took 177 s on 3 cores. Worse, the 750 interpreters importing
NumPy starved the coordinator: 1,540 enrolments timed out in the handshake, and running nodes lost their leases.

## Options

| Design | Ready | Members' CPU until then | PSS per idle member |
|---|---|---|---|
| One interpreter per member, all at once | 177 s | 442 s | 27.2 MiB |
| Forked from one process that has imported the member; 32 starting at a time | 60, 59 and 52 s | 88, 97 and 72 s | 14.6, 13.8 and 13.8 MiB |

The first figure is one run, without bytecode caches for shardex's own modules. I changed forking and pacing together, so
I cannot divide the time between them; the CPU and memory gains are the fork's. A forked member is still its own process,
with its own key, sockets and directory, and its `command` in `cluster.json` starts an ordinary one.

I did not use `multiprocessing`'s fork server. It imports the launcher's main module again in each child, which brings in
Typer or pytest. A member with `max_cores` above 1 is not forked, because BLAS has already read its thread count.

## Ending with the launcher

`PR_SET_PDEATHSIG` is Linux-only and does not cover a node that a test restarts by its `command`. Polling the launcher's
process ID mistakes a zombie or a reused ID for the launcher. Instead the launcher holds a file lock, and each node has a
thread that blocks on it, so any end of the launcher stops every node.

## Ports

Ports come from below the ephemeral range, so that no outgoing connection takes one while its node is down. I first only
probed them, and two launchers collided once in about 40 parallel starts. Now each stays bound by a socket that does not
listen, beside which the node can listen with `SO_REUSEADDR`.
