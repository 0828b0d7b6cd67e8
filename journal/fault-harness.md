# The fault harness

## Problem

The promises must be judged from what clients saw, on one machine without privileges and on separate machines, by
checkers that are known to be able to fail.

## Partitions on loopback

| Option | Verdict |
|---|---|
| SIGSTOP only | A paused node serves nothing, so it cannot break P3. The case that matters is a running node that hears nothing. |
| nftables in a network namespace | Needs root, and all nodes share one address and user, so a rule cannot tell whose socket it sees. |
| A proxy on every link | Nodes advertise their own addresses, so the product would need test hooks. |
| Patching the transport in each node | Misses etcd, and tests the patch. |
| A drop-all socket filter, attached through `pidfd_getfd` | Chosen. Unprivileged, no product code, and it covers etcd. |

Its weakness is that new outbound sockets are found by polling every 2 ms. We first took that to be tight:
with a lease that never expires, the cut-off member served a revoked manifest for the whole 36 s in six runs, although it
redials after 20 s. In a seventh, on two busy cores, a redial at 25 s got through. A leak weakens a test but cannot cause
a false alarm, so we kept the method, and CI proves P3 with a defect that does not depend on it. The real build stopped
14.9 and 15.6 s after the revocation.

That defect, members that keep revoked blocks, was a weaker proof: every member failed P3, so the test would have passed
with a partition that did nothing, or an observer that lost the cut-off member. CI now uses a lease of 45 s, in a member
that dials no coordinator while its renewal is overdue, so no connection can leak. The test also requires that only the
cut-off member is reported, and that it was probed during the partition. With 40 s, one run had only two late probes.

## What the broken builds found in the harness

The first broken build, which skips verification on reads, passed both P1 and P2.

- P2 compared the time of the corruption with the process's start time. psutil's start time was 0.9 s early, so a fast
  restart seemed to precede the corruption. The observer now uses the time at which the node wrote its lock file.
- P1 counted only banned sources. A node that sends rotted bytes with the stored hash is not banned, because that looks
  like corruption in transit. The checker now counts those chunks too.
- With both fixed, only 2 downloads of a run met a bad shard, which would have made a flaky test. The proofs of P1 and P2
  are now separate, deterministic tests.

A run also reported 163 node exits after the launcher began to fork members. The harness looked only at its own children,
so its member pauses and partitions had done nothing, and that run's member figures were discarded. Without the recovery
check, they would have been reported as a perfect result.

## What the harness found in the system

- **Lost receipts.** In the first 200-fault run (seed 3), 17 archive segments lost both copies. A replica lost its disk and
  was down for 54 of the next 65 s; then a coordinator was rolled back. Repair ran every 15 s, and waited 10 minutes for an
  unreachable host. This is two disk losses, so it was tempting to make the schedule wait for the repair. We left the
  schedule alone, because two other hosts had been healthy throughout. The archive now keeps three copies where it can, and
  repairs as soon as a host changes.
- **A restarted gateway refused requests for about a second**, 1 to 9 at 20 requests/s, because it opened its API before the
  members had redialled. It now waits for them.
- That first soak never produced a report: each lost request was retried for 60 s. The lookups now share one deadline.
- **A rotted shard that is no longer used survives a restart.** Only shards that are loaded or served are hashed, so the
  shard of a member's former block stayed in its cache. Nothing executed or served it, but it breaks P2 as written.

After the archive's fix, at commit fd10083, we ran the first 132 faults of seed 3 and 70 of seed 5, with 16,167 completed
requests. P1, P3, P4, P5, the answers and recovery held in both. P2 failed in both, on one rotted shard each.

## A model with one copy

At 09fec9f, with 80 faults and seed 15, `recovery` failed and the other six checks held. A model was published while one of two replicas
was cut off, and `bit-rot` then destroyed the only copy of a block. Since cf96a1f, a publisher waits 60 s for an unreachable replica.
The same seed then passed at 220a98a and 37ae95b.
