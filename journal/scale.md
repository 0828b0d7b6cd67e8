# Running 6,000 members on separate machines

**Partly superseded** by [faults-at-scale](faults-at-scale.md).

The problem: every earlier figure came from one machine, with at most 750 members, loopback and simulated faults.
[docs/scale.md](../docs/scale.md) has the method and the current figures. This entry has what broke. The machines were
virtual, with tunnelled networking, and they differed in speed; that mattered twice below.

I expected the gateways or the lease renewals to be the limit. They were not: the first attempt, at `eb6884e`, served
4,000 requests/s for a minute. Every fault was in work that clients do not wait for, so no client-side figure showed it.

## Settlement and archiving fell behind

The clue was one `GET /v1/members` that took 17 s after the first peak. A probe of the log heads against the checkpoint
and the archive then showed both backlogs growing. At 4,000 requests/s, 32 gateways write 350 to 410 batches/s. The
one-machine ledger benchmark had missed it, because a store read there costs far less than the 20 to 60 ms seen here.

| Step | Settled | Archived | Backlog, in batches |
|---|---|---|---|
| `eb6884e`: each log is read in turn | 230/s | 80/s; 150/s without load | 27,800 unsettled and 49,500 unarchived after 190 s |
| All logs are read together | not measured alone | 260/s without load | |
| `ac67c5a`: also four segments at once | keeps up | keeps up | under 1,900 and 5,700 for 60 s |
| The same design on a second set of machines, with faults (`7b3a0a2`) | behind for 100 s, then level | | 17,500 and 23,500 at most |
| `398a59a`: refunds wait for the archive; slower takeover under a backlog | 200/s at 4,000 requests/s; keeps up at 2,000 | 100 to 165/s | 12,600 unsettled after 60 s; 100,000 unarchived after 7 minutes |
| `1ce472a`: another coordinator archives when the leader is behind | | 1,250/s | unarchived: usually under 8,000, and 26,000 at most |
| `7a490af`, with faults, on the first set of machines | 280/s of 400 | keeps up | 23,000 unsettled after 190 s |

Wrong guess: I blamed the fourth row on refunds, which read all unarchived batches once per conviction, and on the settlement leader
changing four times because a round outlasted the takeover timeout. Both were real, and the settlement leader stopped changing, but
the fifth row was no faster. Its leader was on a machine with 15 to 20% steal time. Reading and building four segments
took 1.4 s in a process of their own on its neighbours, and a cycle took 17 s inside the leader, whose one event loop
also settles and renews about 500 leases/s. So the change in `398a59a` has no measured gain in throughput.

Options for the archiver:

- A separate process or role. It is the cleanest, but operators would have one more service to run.
- An archiver ID in the store, with its own takeover. It changes a stored format, and delays archiving after a failover.
- Chosen: any coordinator archives once the backlog exceeds 8,000 batches, and one that loses a conflict waits 60 s.
  Every commit was already conditional on a revision, so safety is unchanged. A lost conflict leaves up to four
  unreferenced segments, which expire with their neighbours.

Settlement itself was then the limit, between 2,000 and 4,000 requests/s, until it moved to
[a process of its own](settler-process.md). The table's middle rows show why one passing run was not enough: the machines differ.

The same first runs showed that 256 concurrent request lookups nearly stopped settlement for two minutes, because each
decoded a segment's whole member index on a coordinator. Lookups now skip that index and are capped per gateway.

After 600 s at 2,000 requests/s on 147 gateways (`ffb17c7d`), a lookup took about 20 s, while the run's export read the
whole archive from the same hosts. A segment spans the creation times of all of its requests, so the segments that may hold a
request continue for as long as any older one runs. They were searched one at a time, newest first. The search now begins
at the oldest, and ends at a record that no later one can replace. In `test_lookup_searches_no_segment_after_the_final_record`,
that takes 1 search instead of 20. It has not been timed at full size, where a request still costs one search for each
segment of its own duration. A closed or reversible record still needs all of them.

## Every archiver paused at once

With the settler process, a rehearsal of the losses at peak (`05a6b57`) kept the archive within 9,200 batches. The final run
(`3aaa1e8`) reached 30,000, and for a minute no settler used any CPU for archiving. The 60 s pause above is meant for an
archiver that loses to another. But a repair also rewrites the archive's index, and two hosts had just been lost, so all
three archivers could "lose" with no winner. A commit now rereads the index, and gives up only if its batches are already
archived (`9ab7194`). A simulation test fails without that. The same kills then peaked at 11,900 batches.

## The replica budget at start-up

One earlier run at 4,000 requests/s had 0.68% of random replica checks against a budget of 0.5%. Placement assigns screeners
only once arrivals pause, and a block with fewer than nine loaders is checked by replicas at 8%. To confirm it, I started
750 members' load when the last one became active. All 240 blocks were then in replica mode; the share was 5.3 to 5.7% for
10 s, 1.7% for 5 s, and 0.4% afterwards. That is P4 working, so nothing was changed: the benchmark now waits for the screeners.
The same start also made 10% of a 50 s run miss, all in its first 8 s.

## Honest members lost credit when they changed cell

The P5 checker reported 9 unverifiable jobs of members that had no fault, among 746,613 requests. All were 14 to 22 s
after the signer's revocation. I first suspected the 600 members that were restarting then. The cause was placement: it
moved the revoked models' members to other cells. A moved member stayed connected to its former gateways for a fixed
10 s. They saw its new block admitted, and kept routing to it until it disconnected with their evidence.

A gateway now ignores members of other cells, and a member leaves a gateway only when it holds none of its jobs
(`696a930`). The same schedule and seed then passed. No one-machine fault test had more than one cell.

## Smaller findings

| Finding | Outcome |
|---|---|
| After a gateway's power loss, members held half-open connections. The restarted gateway refused requests for 7 to 9 s: 100 to 230 per fault at 50 requests/s. SIGKILL does not show this, because the kernel resets the connections. | A 4 s TCP keepalive, and a gateway waits for its members. Two more power losses failed 2 requests in all. |
| Setting the coordinators' clocks 48 h ahead for 10 s settled all pending credit. No checker noticed; I saw it in the balances. | Credit now ages by the slowest clock of the settler and the gateways. The same fault then settled none. |
| Restarting all three coordinators 6 s apart expired 2,800 leases: 12,000 handshakes at about 300/s each. | The operator guide says to wait between them. Losing one expired none. |
| Adding 40 ms round trips to a running co-op got 1.5% of 2,000 requests/s refused (`ac67c5a`). A co-op started with the delay refused none (`bcb22a7`). | Left. Probably admission control, which takes the fastest recent step as its base and raises it slowly; the commit differed too. |
| Replica checks were 0.64% of jobs while a tenth of the members were down, with 10 members loading each block. | With 12, they are 0.44% over the same schedule. |
| Batching on shared chains cut the members' CPU from 20.6 to 13.7 ms per request at 4,000 requests/s. | It raised the first token's median from 57 to 78 ms in the same fault schedule. |

## The `full` workload

My first guess for the highest rate was 150 to 250 requests/s; it is 125. At 150, 9% of requests were late and none was
refused. I started 250 before that run's last requests had ended, and stopped it after 100 s: member machines were 92%
busy, the concurrency limits had mostly risen to 300 to 550, and gateways were rerouting steps that timed out, each of which
repeats a prefill. That co-op had just run with 40 ms round trips, which may have raised admission control's base
latency. At `3aaa1e8`, 150/s held and 200/s did not: 12% were late and 3% refused.

## Checking a history of 760,000 requests

`shardex faults record` is one process, and looks up every request. At the 250 lookups/s of the first attempt, that is
50 minutes. `benchmarks/peak_history.py` looks up a sample and every request that is likely to be wrong, and compares
each member's job count with the clients' count, which covers the rest. In each run the counts were equal to the job.
One check reported 6,099 violations because I passed the files in the wrong order, which swapped the two ledger
snapshots; the script now sorts them.

## The repeat at `6549ec1`

The same topology on new machines, with Debian's Python, and one co-op for all runs. Each ran once.

### Refunds fall behind in a co-op with a history

The 25 minutes convict every cheater, so this time I added 120 more for the later runs. The P5 checker then failed on the
losses at peak: the requester spent 122,034,729, against 121,957,950 plus at most 27,320.

I had expected that total to fail for another reason: fees for forfeited jobs in requests outside the 1% sample. But the
treasury had received no fee. Gross spending was 122,092,308, exactly the paid jobs plus 133,407 voided and 951 unverifiable.
Only 57,579 had been refunded in that time. `unrefunded` had been growing since the new cheaters' first convictions, and was
698,119 at the end, some of it ten minutes old. It was not the archive's backlog, which was 0 for the minute before the
checker's snapshot.

From the code, not from a profile: a voided range starts at `settled_revision + 1`, which is 1 for a member that never
settled, however late it joined. `compute_refunds` searches those segments one by one, for one member after another. The
750-member rehearsal at `8c6a796` passed the same check with 1.4 million jobs and 14 convictions. Not fixed here. Starting the
range at the member's first pending job would bound it for new members, and one pass for all convicted members would bound it
for bursts. The settler exports no metric for this backlog, and conservation holds throughout, so only the checker noticed.

### A slow machine gets honest members supervised

For 26 minutes with 40 ms, every supervised member had been killed. One minute at 4,000 requests/s without the delay
supervised 18 that had no fault, all on one machine with 50% steal time; 17 had no fine, which points to missing receipts. After
`full` and the losses there were 90. My reading, not traced: a ping expires after 0.25 s plus four median round trips, a member
that is marked unresponsive gets one 0.5 s call for its receipt, and a drawn job without a receipt is a fault. The history
checkers do not look at supervision. `37ae95b` returns to the mean round trip; it was not run at this scale.

### Less CPU, more misses

| | `3aaa1e8` | `6549ec1` |
|---|---|---|
| CPU ms per request, 2,000/s with 40 ms | 23.1 | 20.9 |
| Misses, of 3,000,000 | 8 | 1,241 |
| Misses at 4,000/s, of 240,000: 40 ms; one site | 9; 4 | 182; 840 |
| `full` at 150/s, on time | 100% | 84.9% |
| Losses at peak: late; refused | 4; 15 | 1,982; 1,292 |
| Jobs from the first skip: median / maximum | 137 / 971 | 39 / 705 |

Code, interpreter and machines all changed, so none of these differences has a measured cause. The worst member machine had
41 to 60% steal time in the `short` runs, and 21% in `full`. 2,000/s on one site missed as often as 4,000/s, which suggests the
machines rather than the load. A run of `full` at 100/s had not reported after 217 s, when the machines' time ended.

- The 1,292 refusals came as 600 members restarted, 25 new interpreters on each machine. The rehearsal had 450 at the same
  point. The revocation was 5 s earlier in both, so a later schedule should separate the two.
- During the two `full` runs, 10 members were still draining 30 s after SIGTERM. Their restarts found the data directory in
  use, and the churn script did not retry, so 4 members were missing from the losses at peak.

## The losses again, at `3a6d6a7`

With the payer index (refunds.md), the same schedule and seed passed every checker. The co-op was new, and had 238 cores instead
of 282, so this run shows that the index keeps up at 4,000 requests/s, not that it copes with a long history; `benchmarks/refunds.py`
shows that. `shardex_unrefunded_members` never exceeded 3.

| | `6549ec1` | `3a6d6a7` |
|---|---|---|
| Late; refused | 1,982; 1,292 | 366; 1,684 |
| Late before the revocation | 1,670 | 0 |
| Never-killed members that became supervised | 59 | 2 |
| Worst steal time on a member machine | 41 to 60% | 33% |

The machines were quieter, so the ping timeout's share in those gains is unknown. The refusals again came as 600 interpreters started.

Killing a tenth of the members at once fined 16 of them 175,720 credits, one of them 53,696. A fine of that kind needs a signed job
whose tensors no neighbour can supply, and a check waits up to 4 s for its batch. That is the documented price of making
"sign, then disappear" unprofitable, and an operator can cancel it, but a shared power cut looks the same.
