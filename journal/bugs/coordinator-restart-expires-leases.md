# Restarting every coordinator at once expires leases

**Fixed** by signed leases, after a first change that only halved the losses.

**Found by** the runs at 6,000 members in [connection-storms.md](../connection-storms.md) and [scale.md](../scale.md).

**Cause.** A lease has 16 to 20 s left when the coordinators stop. In that time they must start, and complete a TLS handshake and a renewal with
every member. Each member dials two coordinators, so second handshakes compete with first ones.

**Reproduced** with `python -m benchmarks.control_plane --members 1200 --processes 3 --join-only --restarts 3` on 4 cores of a busy machine. The
store, both coordinators and all other real nodes share one core, of which a coordinator gets about 28%. With 3,000 members, 2,245 lost their lease.

**Tried.** A member that lost all its connections dialled one coordinator at a time, moved to the next after 1.5 to 3 s, and kept that single
connection for 20 to 40 s unless a renewal was late. The listener skipped queued connections that their clients had closed.

| Code | Leases lost of 1,200, in three restarts |
|---|---|
| Unchanged, with tests at low priority on the members' cores | 458, 324, 335 |
| One connection first | 440, 98, 284 |

It passed the test below, but lost leases in every restart, and the ranges overlap. It also leaves a member without a second coordinator, and
slows its search for a running one. It was not kept.

**First change.** A member that lost all its connections still dials two coordinators, so a paused one delays nothing. When one handshake completes, it cancels the other, and the
listener skips that connection. It dials a second coordinator again after 20 s, or at once if the first closes or a renewal is late.

Measured with `--processes 2 --ramp-s 10`, 2 stand-ins and 10 real members, on 3 otherwise idle cores. A coordinator gets about a third of a core.

| Leases lost in three restarts | Before | After |
|---|---|---|
| 1,000 members | 203, 206, 73 | 1, 57, 17 |
| 1,400 members | 254, 549, 438 | 159, 256, 145 |

**Cost.** For 20 s after such a restart, a member whose coordinator fails needs a handshake before it can renew.

**What remained** was one handshake per member, which took 80% of a coordinator's time in a profile. That host's OpenSSL is configured to prefer P-384: the server's side took
3.5 ms, against 1.3 ms with P-256. Fixing the group in the code would override every administrator's choice, and later defaults, so it was not done.

**Not tried.** TLS session resumption needs ticket keys that survive a restart, which Python's `ssl` cannot set. A longer lease would weaken the
bound on revocation. Handing the sockets to the new process would lose their TLS state, and would not cover a crash.

**Fix.** A node without a connection asks for a [signed lease](../../docs/trust.md#trust-leases), in plain TCP and ahead of the queued handshakes. It costs one signature, whatever
the TLS group. Handshakes also run in [four threads](../control-plane-at-scale.md#start-up). I rejected leases from gateways, which would let a co-op work without any coordinator.

With `--members 6000 --models 2 --phases restart` on 4 cores, both coordinators were killed and restarted once. No lease was lost, although only 2,150 members had a connection after 25 s, and the
last after about 70 s. The simulated members dialled at most 64 at once, so the coordinators' own queues stayed short.

**Review.** The first version was signed with the coordinator's own key, and a node accepted any ID in its last list of coordinators. That list is rows of the store. So for 90 s
after losing its connections, a node accepted leases, and forged revocations, from a coordinator of the previous authority, from one whose row a restore had brought back,
or from any key that a compromised gateway had written there. The authority now signs. Connections that sent nothing had also bypassed the listener's bounded queue,
and one host could take every slot. With both limits, one more run of the same benchmark, all from one address and on a far busier machine, lost no lease either.

At `84b0b99a`, one more run of 6,000 simulated members on 4 cores lost no lease, and all had both connections again after about 70 s. It has not run with real members on separate machines.

**Limits.** A node must reconnect within 90 s. Until it has, placement does not see it, and takes a member for offline after 12 s.

**Tests.** `tests/coordinator/test_restart.py` and `tests/trust/test_signed_lease.py`. The expected failure for twelve handshakes at once required that no member's second handshake precede another's first.
Its replacement allows no handshake at all, and requires all twelve to keep their leases and to learn of a revocation.
