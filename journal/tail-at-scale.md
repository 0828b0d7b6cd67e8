# The tail on separate machines

## Questions (written before the runs)

[The last runs](partitions-at-scale.md) missed 99% on time while the members' machines were half idle, and nothing said where the late requests waited.
One machine cannot show it: it has no network delay, no slow machines, and too few cores for the load that one popular model gets.

1. In which phase do slow first tokens wait, and is one process saturated while the others idle? An eighth of the co-op answers that: 750 members on 150 cores.
2. Do the fixes give the eighth 250 requests/s?
3. Does the full size then sustain 2,000/s, with and without faults? Costs that grow with the square of the gateways show only there.

## Set-up

The set-up is that of [the last runs](partitions-at-scale.md#set-up), with Debian's Python, which has profile-guided optimization. Every column is one run.
**Each cluster got other processors, and they differ by more than most changes do.** The prompts' kernels did not change, so their time shows the machines' speed: 64 ms
per request in the run that met the target, and 133 to 146 ms in all others that measured it. I did not run `floor` on the fast machines, nor record their processor.

## Where the time goes at full size

6,042 members ran on 114 VMs of 8 cores in both clusters. The first had 168 gateways on 192 cores, 63 replicas on 72, and the store and two coordinators on 24.
The second had 154 gateways on 176 cores, 70 replicas on 80, the store on 18 and four coordinators on 14. Each has 1,200 cores, and 48 more sent the load.

| | `5ea7c92b`, 2,000/s, 60 s | `73339b27`, 1,600/s, 60 s | **`73339b27`, 2,000/s, 600 s** | Limit or target |
|---|---|---|---|---|
| **On time** | 10.5% | 99.91% | **99.10%** of 1,200,000 | 99%; 5,600/s (a) |
| The worst 30 s; intervals under 99% | 4.4% | 99.8% | 95.1%; 4 of 20 | |
| Refused / late / failed | 14 / 40 / 35% | 0 / 0.09 / 0% | 0.05 / 0.85 / 0.00% | |
| First token, p50 / p99 | 2.6 / 13.7 s | 0.33 / 0.81 s | 0.32 / 1.33 s, or 1.79 s (b) | p99 1.5 s |
| Time per token, p50 / p99 | 0.38 / 0.73 s | 0.26 / 0.46 s | **0.24** / 0.35 s | 0.14 s; target 0.21 s |
| A first token's mean ms: dispatch / credit / route / chain | 1,752 / 0 / 24 / 774 | 6 / 0 / 1 / 265 | 15 / 0 / 3 / 294 | 140 in the network |
| CPU ms per request: members / gateways / replicas / store | 370 / 127 / 44 / 7 | 227 / 46 / 17 / 3 | 225 / 46 / 10 / 3 | |
| All roles; whole machines | 549; 650 | 295; 360 | 285; 342 | |
| Members' kernels: prompts / decode | 133 / 121 | | 64 / 99 | |
| Member machines: programs / system / disk / other tenants / idle, % | 35 / 12 / 0 / 13 / 39 | 36 / 12 / 0 / 5 / 47 | 45 / 13 / 0 / 5 / 37 | |
| Member machines not idle: p50 / p90 / last | 60 / 78 / 91% | | 62 / 73 / 81% | |
| Gateway machines not idle: p50 / p90 / last | 96 / 97 / 98% | | 69 / 79 / 87% | |
| A frame's ms at a hop: link / queued / no core / computing / spool | 30 / 5.0 / 2.7 / 4.1 / 0.8 | | 23 / 0.9 / 2.1 / 3.2 / 0.7 | 20 on the link |
| Members' frames per request | 63 | 37 | 51 | |
| The store: sent / received, MB/s | 42 / 6.1 | 28 / 4.1 | **41** / 5.5 | 30 sent |
| Oldest check | 14 s | 12 s | 16 s (c) | 30 s |
| Growth of a role's memory, last quarter over the third | | | −6 to +3% | 5% |
| Until the members had loaded their blocks | over 190 s | 104 s | | |

(a) 912 member cores at the 163 ms that the kernels took in this run. On the slower VMs, the kernels alone take 205 to 269 ms, which allows 3,900/s.
(b) Five load machines had 1.32 to 1.33 s and 99.3% on time. The sixth had 1.79 s and 98.0%; its own sending delay was four times theirs.
(c) 41% of the queries of `/v1/audits` took over 5 s and gave no age. The backlog of settlement was not sampled.

No answer of an honest chain was wrong, of 400 that were checked. By the end of the next run, 59 of the 60 cheaters were convicted, and no honest member.

### Why the last were last

In the long run, 94% of the first tokens that took over a second spent most of it in the chain, and 5% in dispatch. The misses come in bursts, and the newest one or two
leaders have the most: a leader gets 467 requests/s at once, on chains that were sized for a few. Only 835 of the 10,157 late requests had failed over.

On machines like the first cluster's, 2,000/s would need about 385 ms of each member machine's time per request (the eighth's figure), or 770 busy cores. At the 75% that the eighth tolerates, with 13%
lost to other tenants, that is about 1,200 member cores and 1,500 in all. This is an estimate, and no such run was made.

### Why the first cluster collapsed

Gateways were saturated by requests that no scheduler ran. From the first second, a front end opened ten streams per request, and later over a hundred.

1. **The fair share.** One refusal, of one long prompt, held every account at that scheduler to an equal share for 3 s. With 500 accounts that share is one or two streams, so
   the busy accounts tried all 25 to 60 schedulers of a model. These refusals had no counter, and were found by subtraction. A share now binds only an account with a third of a model's streams.
2. **Unbounded tries.** Each try carried the prompt and scanned all partitions. A request now has four tries, from a budget; see [busy machines](busy-machines.md).
3. **Weights.** A chain that was not in use reported a step time of 0, and drew most first tries.
4. **Placement had not finished.** Its rounds outlasted the leader's heartbeat, so the leader changed 22 times, and standbys came in instalments; see [surge headroom](surge-headroom.md).
5. **Idle replicas** took 0.15 cores each to rank one another; see [the control plane](control-plane-at-scale.md).

These were fixed together, and the second cluster was faster, so none has a gain of its own.

## Faults at full size

The second cluster then got 2,000/s for 210 s from resuming clients. **72.3% were on time**, against the target of 99%. The faults overlap, since a stream lasts 50 s and counts at its arrival.

| At | Fault | What followed |
|---|---|---|
| 20 s | The store's leader is killed. | No request was refused in the next 10 s. |
| 56 s | A machine with 7 gateways is cut off, silently. | 19 to 25% of the requests that arrived from 40 to 80 s missed. 3,610 of 3,750 interrupted streams resumed, 1,072 of them late, and 3,439 streams of the run ended in the client's timeout. |
| 91 s | A machine with 7 replicas is cut off too. | Audit windows filled, and 7 to 16% were refused for a minute. The oldest check reached 84 s. |
| 112 s | A coordinator, a replica, a gateway and a member machine keep a third of their time for 30 s. | Not distinguishable from the last. |
| 170 s | 570 members are killed. | 61% and then 45% were refused, for 10 s each. 96% were on time again after 30 s. |

No checked answer was wrong, of 251. No history of credit was recorded at this size.

The logs showed that the lost replicas were not the main cause. An adopter of a lost gateway's log wrote nothing while it replayed that log, and so was adopted in turn: running gateways were
[fenced about a hundred times](bugs/adoptions-fence-running-gateways.md). [Closes](bugs/closes-delay-ends-of-streams.md) and [claims](bugs/claims-conflict-after-gateway-loss.md) queued behind one another,
and the [members' loss](member-loss.md) filled the survivors' audit windows. These are fixed, but **the full size was not run again.**

An eighth at `e3891bcf` had 756 members on 96 cores, 21 gateways on 28, 12 replicas on 16 and the store on 6. Its VMs were fast (74 ms for prompts), and 140/s left the members' machines 54% idle, so it
is an easier case. **98.6% of 28,000 requests were on time**, with resuming clients, and no running gateway was fenced.

| At | Fault | Misses |
|---|---|---|
| 35 s | A machine with 3 of the 21 gateways is cut off. | 345, among the arrivals of the first minute. All 583 interrupted streams resumed, 89 of them late. |
| 90 s | A machine with 3 of the 12 replicas is cut off too. | None. |
| 160 s | 72 members are killed. | 8 within 10 s of it, and 31 of a new leader later. At `385ab116` and 160/s on slower VMs, such a loss refused a third of the requests for 15 s. |

## An eighth

| | `8060b070` | `69be3eb2` | `3ccf8909` | `385ab116` |
|---|---|---|---|---|
| Offered | 200/s | 250/s | 200/s | 230/s |
| Member / gateway cores | 104 / 32 | 104 / 32 | 104 / 32 | 112 / 24 |
| On time | 89.0% | 36.4% | 97.8% | 96.3% |
| Refused / late | 6.3 / 4.5% | 26 / 37% | 0.04 / 2.1% | 0.6 / 3.2% |
| First token, p99 | 2.7 s | 7.5 s | 2.0 s | 2.7 s |
| CPU ms: members / gateways | 322 / 77 | 414 / 91 | 341 / 57 | 325 / 45 |
| Of the members', in kernels | 221 | 258 | 248 | 266 |
| Members' frames per request | 76 | 186 | 70 | 38 |
| Member machines: other tenants / idle | 6 / 28% | 8 / 8% | 5 / 21% | 1 / 25% |
| Sent by the store, MB/s | 11.2 | 5.1 | 3.9 | 3.3 |

The runs took 50 to 100 s. The second added [pools](ledger-pools.md), one chain per gateway and the avoidance of slow members, whose verdicts flapped and split each chain into about nine
routes. The fourth changes routes rarely, and keeps a prompt's slices worth their hops. It was 99.9% on time until the leader changed. All four missed 250/s, on VMs whose kernels took 221 to 266 ms.

At `494a0761`, the fourth column's layout got Zen 5 VMs, where the kernels took 167 ms. It served **250/s for 600 s with 99.54% on time**: first token p99 1.15 s, 0.24 s per token, and an oldest check of 10 s.
Members took 227 ms per request and gateways 47, and the members' machines were 38% idle. The members' memory grew by 8% from the third quarter to the fourth, where a sustained rate allows 5%.

## Wrong guesses

- **Slow first tokens waited for credit or for other schedulers.** The phases showed 504 ms in the chain, 38 for credit and 14 in dispatch.
- **The prompts' kernels had room.** They took twice the floor that faster VMs had shown. On these, that is about 88% of the peak of fused multiply-adds, by my count of 5.7 GFLOP per request and two threads per core.
- **The rule that merges frames caused the 186 frames.** Two variants of it changed nothing in simulation. A log of every frame on the VMs showed the routes.
- **Placement oscillated in the first cluster.** The count of ready members swung by a thousand for minutes, but those were standbys in instalments.
- **An eighth predicts the full size.** A model has three schedulers there, so trying all of them was cheap.
