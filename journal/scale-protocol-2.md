# Chat lengths on separate machines

**Partly superseded** by [partitions-at-scale](partitions-at-scale.md).

The goal was 2,000 `full` requests/s on 1,200 cores, to be run only if an eighth served 250/s on about 150.
[docs/scale.md](../docs/scale.md) has the set-up. The eighth had 57% on time at 250/s, and sustained no rate that I tried.

## What I expected from the code

| Limit | Estimate for the eighth at 250/s | Found |
|---|---|---|
| Streams | A token takes about 0.25 s, so 13,000 streams and 105 jobs per member. The leading model has 1,500 streams on 3 holders, whose windows allow 400 each. | Addressed first, by [placement](placement.md#following-a-surge). |
| Memory bandwidth | 0.4 TB/s | Not the limit. 20 VMs at once read 78 to 111 GB/s each, and 18 to 32 on one core (`python -m benchmarks.machines bandwidth`). |
| Gateways | 27 cores | 6 to 10 cores at the admitted rates. |
| Replicas, store | 5 cores and more | Under 3 cores together. |
| Load generator | 4 processes | 6 to 19 CPU ms per request with TLS. At 2,000/s it needs several machines, which `peak_history.py` does not support. |
| Cells | 6,000 members can host every model in at most 12 cells, so a cell needs 16 or more gateways, as here. | Not run. |

## Short runs

These stopped waiting for streams 4 s after the schedule, and counted an open stream by its deadlines so far; that was a local
patch to the client. They checked no answers, and understate the CPU cost, because the number of streams was still growing.
Each letter is one set of 20 VMs. The first two rows shared one co-op, with 24 gateways and 13 member machines.

| Code | VMs | Offered/s | On time | Refused | Late | Most cores stolen from a VM, of 8 |
|---|---|---|---|---|---|---|
| `613fd31` | A | 250 | 57.0% | 34.7% | 8.3% | 3.8 |
| `613fd31` | A | 130 | 92.9% | 6.7% | 0.4% | 3.1 |
| With the change of `88a65ce` | A | 150 | 75.0% | 21.2% | 3.8% | 3.9 |
| Also a minimum send window of 256 KiB | B | 150 | 97.3% | 1.9% | 0.9% | 3.2 |
| Instead 64 jobs per holder, and no prompt multiplied | C | 150 | 96.8% | 1.8% | 1.3% | 3.6 |
| Without avoidance by ping | A | 120 | 61.6% | 34.1% | 4.3% | 5.4 |
| With its first version | A | 120 | 84.2% | 14.1% | 1.6% | 5.3 |
| With it, `e692f9e` | A | 120 | 98.6% | 0.8% | 0.6% | 3.0 |
| Without, `9101b42` | A | 120 | 97.8% | 1.7% | 0.5% | 2.8 |
| With, `e692f9e` | A | 120 | 90.5% | 7.4% | 2.1% | 3.1 |

One more run without it was stopped before it reported. The machines' variation exceeds every difference between variants.

- **Prompts were refused while almost none was late.** At 130/s, 552 of 608 refusals predicted a late first token. A gateway
  multiplied each of its waiting prompts by the gateways per chain, up to 12, and counted network time as computation.
  `88a65ce` multiplies only from the third prompt, and subtracts the network. Those refusals were 6.1% of requests before, and
  0.4 to 6.7% in later runs, so its gain is not isolated.
- **Wrong guess: the send window delays long prompts.** The median first token of 2,000 to 4,000 tokens was 0.60 and 0.58 s with
  48 KiB, and 0.59 s with 256 KiB.
- **A few slow machines appear to set the rate.** The VMs were under half busy on average, but one or two had no idle time after
  steal. A chain of six crosses one of three slow machines in 15 with probability 0.74, and small blocks are not routed by speed.
  Gateways then lower their limit for all models.
- **Avoiding members by ping delay** (`experiments/chain/process_delays.patch`) looked like the remedy after the first pair of
  runs, and I merged it. The later runs did not confirm a gain, so I removed it.

## Ten minutes with losses

The client was unpatched, and checked 0.3% of the answers. Of 25 seeds, I took the one whose longest stream ends first; that is
still 6 minutes after the schedule. Requests to the revoked model are left out. Each run had its own VMs.

| Code | Offered/s | On time | Refused | Late | Failed | Oldest check | Busy cores of 160 |
|---|---|---|---|---|---|---|---|
| `88a65ce` without `5bc101e` | 80 | 93.3% | 2,109 | 834 | 252 | 46 s | 59 |
| `c3b153c`, with avoidance by ping | 80 | 94.7% | 1,787 | 541 | 198 | 19 s | 59 |
| `88a65ce` without `5bc101e` | 120 | 73.0% | 9,804 | 2,535 | 7,060 | 83 s | 70 |
| `c3b153c` | 120 | 81.9% | 10,608 | 1,988 | 396 | 40 s | 83 |

No checker of P1 to P5 found a violation in any of them. P3 was observed at gateways. In the third, my script
killed the store's leader and then its successor, so the store had no quorum for over 30 s and the leases expired. Hence `kill --at-s`.

## Left

- Losing one of 16 gateways fails its streams, which are 0.4% of ten minutes' requests. Little of the 1% remains.
- After the members' loss in the first run, the three gateways on a slow VM lowered their limit from over 870 to as little as 118,
  over 100 s, while their steps stayed at 0.26 s. Admitting less does not shorten a delay that the gateway's load does not cause.
- 34 of that run's 35 abandoned streams were on the same gateways, at 0.35 to 0.9 s per token. I suspect `avoid_suspects`: one slow
  step relays its members' edges for 100 jobs, which doubles the hops. I did not trace it.
- A new co-op refused or failed 4 to 58% of the requests of its first 20 s.
- One machine's 50 spools held 12 GB near the end of the third run, and its free space was still falling.

## The manual's figures before partitions

### Chat lengths

The target of 2,000 `full` requests/s on 6,000 members and 1,200 cores is **missed**. An eighth of that co-op narrowly
[sustains](../docs/benchmarking.md#sustained) 120/s instead of 250/s, so the whole was not run.

[The launcher](../benchmarks/machines/README.md) put 750 members, 40 `tiny` models, 16 gateways, 6 replicas, etcd and the load
generator on 20 VMs of 8 cores, with 40 ms round trips. All members accept connections, 8 cheat, and 1% leave each minute.
Such VMs read 78 to 111 GB/s. Their network is tunnelled, and other tenants took up to a third of a VM's CPU time.

```sh
python benchmarks/peak_history.py record full:120:600 --seed 10 --round-trip-s 0.04 --revoke-after-s 555 --output FILE
```

Between 95 and 255 s, the new co-op loses a gateway, the store's leader, a replica and a tenth of the members, for 30 s each.

| 120/s at `4712555` | |
|---|---|
| On time; the target is 99% | 99.03% |
| Refused / late / failed with the lost gateway | 0.23 / 0.32 / 0.42% |
| First token p50 / p99 | 0.37 / 1.34 s |
| CPU ms per request: members / gateways / whole VMs | 385 / 66 / 631 |
| Busy cores | 75 of 160 |
| Oldest check | 5 s |
| Largest memory growth of a role | 3% |

P1 to P5 held in the recorded history, and the 0.3% of answers that were checked were right.

By extrapolation, 6,000 members on 1,200 cores would sustain 900/s at most. 2,000/s would keep 1,260 cores fully busy,
and would need 2,700 at this utilization. [The journal](slow-machines.md) has every run and the bottlenecks.

### A surge

The least requested model gets half of all requests. It should reach 95% on time within 60 s, while the others keep 99%.

| Phase | Where | That model | Others |
|---|---|---|---|
| `short:1750:80:surge` | [One machine](../docs/performance.md#inference), three runs, with the placement of `dc16a49` | 100% from the first 10 s | 100% |
| `full:84:180:surge` | As above, at the older `e692f9e`; **missed** | 63% at first, 95% after 70 s | 91.5% |
