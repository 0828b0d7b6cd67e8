# The main job at full size, at 066d9f5

## Question (written before the run)

Chat lengths have never run on 6,000 members since chain protocol 2; one machine holds only 750. At that size, with 40 ms round
trips: what rate is on time, where does a token's time go, and which shared part gives out first (store, settlement, coordinators,
gateways or members)? The answer decides whether to cut the cost per request or to change how nodes coordinate.

The smallest cluster that answers it holds all 6,000 members at 100 per 8-core machine: 660 cores, for about 25 minutes.

## Set-up

One run, on 10 January 2027, in 20 minutes. `benchmarks.machines` laid out 6,000 members on 60 VMs, 72 gateways in 8 cells on 12, 24 replicas on 4,
two coordinators and three etcd nodes; four VMs sent the load. 40 `tiny` models; 1% of members cheat, and 1% leave each minute. Members are 40 ms
from everyone; trusted nodes and clients are 2 ms apart. The VMs are AMD EPYC with AVX-512. Their network is tunnelled on their own cores,
and other tenants took 9 to 17% of the members' CPU time.

Lengths follow the Azure 2023 chat trace (1,150 + 215 tokens). Models and about 280 accounts are Zipf-distributed, and each request goes to a random gateway.
Rates rose in steps, with no pause, so none was held for ten minutes. Streams still open at the end count by their deadlines so far.
A fault of the load script sent 8% of the first three columns' requests with unknown keys; they are left out. None of 768 checked answers was wrong.

## Where the time goes

| | 230/s offered | 455/s | 830/s | Limit |
|---|---|---|---|---|
| Seconds of the run; those sampled for CPU | 0-150; 90-150 | 150-300; 240-300 | 300-390; 340-390 | |
| **On time**, by 30 s | 91.5 to 99.0% | 84 to 90% | 52 to 64% | |
| On time/s | 208 to 229 | 383 to 412 | 430 to 526 | **2,700** (a) |
| Refused / late, in the last 30 s | 7.7 / 0.8% | 7.8 / 7.9% | 20 / 28% | |
| First token, p50 / p99 | 0.44 / 1.5 s | 0.55 / 2.2 s | 0.77 / 3.0 s | 0.2 s (b) |
| Time per token, p50 / p99 | 0.23 / 0.33 s | 0.27 / 0.39 s | 0.29 / 0.44 s | 0.14 s (b) |
| From the last token to the durable end, p50 / p99 | 0.15 / 1.1 s | 0.25 / 1.5 s | 0.20 / 1.1 s | |
| Open streams | 10,300 | 21,500 | 33,600 | |
| Member machines: members' code | 24% | 44% | 57% | |
| Sockets, disk writes, the tunnel and other system time | 12% | 16% | 20% | |
| Waiting for the disk | 0.1% | 0.2% | 0.1% | |
| Taken by other tenants | 17% | 12% | 9% | |
| Idle: waiting for the next frame | 47% | 27% | 13% | |
| Member processes waiting for a core, on 480 cores | 80 | 361 | 931 | |
| CPU ms per admitted request: members | 620 | 570 | 490 | 178 (a) |
| Gateways / replicas / etcd | 117 / 30 / 18 | 88 / 21 / 8 | 70 / 19 / 5 | 12 for gateways (a) |
| Delay that a hop adds, by machine: p50 / p90 / slowest | 13 / 23 / 33 ms | 16 / 29 / 40 ms | 26 / 37 / 47 ms | |
| Failovers/s; churn explains about 5% of admitted requests | 13 | 61 | 265 | |
| Sent by the store | 74 MB/s | 84 MB/s | 93 MB/s | |

(a) The kernels alone take 178 ms per request on a busy Zen 5 core, three quarters of it reading the float32 KV cache at this core's share of memory
bandwidth; the prototype's gateways take 12 ms ([prototype](data-path-prototype.md)). 480 member cores would allow 2,700/s. These VMs are an older generation, and their own limit was not measured.
(b) The injected network time of a mean chain, plus 43 ms of arithmetic for the prompt.

Offered 1,825/s for 30 s, it served 497/s on time, refused 63%, and was back above 99% within 90 s. Nothing died.

**Start-up.** From an empty co-op, half of the member machines had all their members active after 96 s, 90% after 107 s and the last after 119 s.

**Short requests** (about 24 + 4 tokens): 99.3% on time at 2,000/s, then 100% at 4,000/s, for 30 s each.

**Faults, at 250/s.** Killing a third of the gateways, a store node, a coordinator and a quarter of the replicas failed 3,137 of 9,265 open streams.
New requests that reached a live gateway stayed 99.1% on time. Then losing a tenth of the members left 92% on time for 20 s, and 97% for the next 30 s.
The ledger was conserved. 46 of 60 cheaters were convicted, the others had run at most 815 jobs, and no honest member was.

## Why the last were last

1. **A slow gateway refuses instead of handing over.** One gateway VM lost 5 of its 8 cores to other tenants. Its six gateways refused about 80% of their
   clients for minutes. That was nine tenths of all refusals at 230/s and 455/s, while the other 66 gateways and the members had room.
2. **Failovers feed themselves.** At 830/s, 28% of the completed streams had failed over, and 73% of those were late, against 13% of the others. Streams with
   a failover were 61 to 70% of the late ones at every rate.
3. **Slow member machines.** The five that added most delay at 455/s had lost 2.3 to 3.9 of their 8 cores.
4. **Batches fragment.** 34,000 requests took 7,100 different routes. Members ran about 780 time slices per request, preemptions and idle timers included; the prototype needs about 35 turns, on loopback.
5. **Members are busy with more than arithmetic.** Kernels were 43% of the samples of the busiest members.

The control plane was not the limit: coordinators used 0.4 cores each, and the settler under 0.5. But the store sent 320 KB per request at 230/s, mostly for polls that grow
with the square of the gateways.

## Conclusion

Both. Machines were busy, so each needs less to do: 570 ms against 178. They also waited, so they must coordinate differently: the co-op missed 99% with
half of its cores idle. So each member gets [one scheduler](partitions.md), and batches move [in columns](frames.md).
