# Chains that lose a member

## Problem

[At full size](faults-at-scale.md), the loss of a tenth of the members made about 33,000 requests miss. A spread model has one chain per gateway, so I suspected that every stream of a broken chain had to leave its scheduler.
No counter of that run showed it, so the real planner ran on simulated members, with the kill 2 s after a change of leader:
`python -m benchmarks.placement --members 6032 --gateways 147 --rate 2000 --duration-s 270 --kill-at-s 212`, on seeds 1 to 3.

The kill ended 41,000 to 47,000 streams, against 37,000 and 48,000 in the real runs. **The suspicion was only partly right:** 25 to 30% of them had no route at their scheduler. There were three causes.

- A member had one extra block, so a block had at most about one standby, which was missing or killed too in one case of six.
- Three chains a second change their model, and their streams run on for a minute. Their members had unloaded the former block for new jobs, so those streams had no replacement at all.
- After 12 s, the killed members showed as offline. Front ends then stopped counting every chain that ran on a standby, and placement moved members between schedulers to rebuild chains, and again when the killed ones returned.

## Options

| Option | Verdict |
|---|---|
| **Two standbys per block, and up to four extra blocks per member** | Kept. The replacement is ready before the loss, and at the scheduler that has the streams' caches. |
| **A block stays loaded for 60 s after it has left a scheduler** | Kept. It has to end, because the last streams of a [remnant](remnant-routes.md) leave only a scheduler that cannot serve them. |
| **A chain counts, and keeps its members, while a standby serves for its absent holder** | Kept. |
| Two chains in every partition | Not built. A surge would find half as many gateways, and both chains would share the one remaining holder. |
| An idle member of another scheduler within a second | Not built. Only about 4% of the members are in no chain, and the survivors of broken chains have open checks, which a move must wait for. |
| Merging broken chains at once | Not built, for the same reason. It would also separate the streams from their caches. |
| Showing a closed connection as offline at once | Not built. The scheduler already knows. Placement now only refuses to give a disconnected member another block. |

## Measurements

Each row adds one change, and each cell has the three seeds. Members are simulated, so the table shows routes and not deadlines.

| | Streams without a route at their scheduler, % | Chains that front ends count, 22 s after the kill | Changes of scheduler in the 48 s after it | Block loads/s | Rows that placement writes/s |
|---|---|---|---|---|---|
| Before | 29.9, 24.5, 27.6 | 817, 854, 881 | 762, 843, 829 | 45, 42, 41 | 53, 50, 49 |
| Two standbys, and blocks that stay loaded | 4.1, 4.2, 2.7 | 818, 843, 867 | 831, 832, 799 | 67, 63, 61 | 128, 119, 115 |
| **Chains on standbys count** | 4.1, 3.8, 4.2 | 965, 999, 1,027 | 95, 235, 204 | 61, 57, 56 | 122, 112, 111 |
| The same, but no block stays loaded | 10.5, 10.8, 10.2 | 961, 1,009, 1,032 | 95, 192, 168 | 61, 60, 59 | 78, 77, 76 |

Two thirds of the remaining streams are on chains that have changed their model. A new co-op needs three admissions per member instead of two, and a lost gateway's partitions need twice as many new standbys.

On an eighth of the co-op on separate machines, a kill cost 1,330 misses before (Zen 3, 188 `full`/s). With these changes and the [resumption](resumed-failover.md) of small models' streams together, it cost 72 (Zen 4, 200/s) and 570 (Zen 3, 188/s). Each is one run.

## A kill stalled the new leader's chains

In the last of those runs, the new leader had two chains, and got its next ones only 15 to 20 s later. Coordinators admitted 56 blocks in the kill's 10 s, against 140 to 240 after the three previous changes of leader. The run at full size had the same dip.
The failovers' checks waited for up to 15 s at replicas, where a probe counted as the youngest job, and every new chain of a model needs the same few replicas. A probe has 16 tokens, and is now urgent.
I inferred that cause from the counters, and did not measure the gain.

## Left

- A partition that moves to another gateway loses its standbys for a few seconds, and takes others' with it. In that run, five moved within 15 s of the kill, to even out an earlier fault.
- New standbys are not paced, so after a site's loss their probes compete with those of a surging model's chains.
