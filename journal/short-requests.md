# The cost of a short request

## Problem

Eight gateways saturated at about 5 CPU ms per `short` request, so a new co-op on 32 vCPUs [served 72 to 83% of 2,000/s](busy-machines.md#saturated-gateways). The target is 4,000/s, with a first token's p99 under 300 ms.

## Where the time goes

A `SIGPROF` handler sampled the Python stacks of 3 gateways at 400 requests/s, with 6 `tiny` models, 80 members and etcd on 6 Zen 4 vCPUs of a busy VM, at `107da071`. A request took 4.7 ms, of which `perf` put 73% in the interpreter and 10% in the kernel.

| Share of the gateways | % |
|---|---|
| HTTP, parameters, dispatch and the end of the answer | 23 |
| Admission, limits, routing and the ticket | 17 |
| Tokens, in both halves | 14 |
| TLS, sockets and messages | 11 |
| Checks, about 0.4 per request | 9 |
| The ledger and the store's client | 8 |
| Draws and the record | 5 |
| Others | 13 |

No function has 2% by itself. `cProfile` counted **2,379 Python calls and 1,828 C calls per request, and 2,063 and 1,563 in the release**, at 250 and 200 requests/s.
The additional 15% are the cost model, the load limits and the messages between the two halves. So the release was not much cheaper: in the same set-up at 400/s, its gateways took 6.2, 4.4 and 5.0 ms, against 6.3, 5.7 and 5.4.

## What each change gained

Five co-ops, one per commit, ran `python -m benchmarks.shapes --shape 24+4` five times, all at once on the same 6 vCPUs. Each had 2 models, 12 members, one gateway and 64 streams.

| Change | The gateway's CPU ms per request | Mean |
|---|---|---|
| Before, `e1c3ef57` | 2.3, 2.4, 2.3, 2.5, 2.4 | 2.38 |
| A request's jobs are sized once instead of three times, routed once instead of twice, and prepared once instead of three times | 2.2, 2.1, 2.2, 2.3, 2.3 | 2.22 |
| The engine returns a future instead of running in a second task; a stream has one keep-alive timer instead of three, and none for its last write | 2.2, 2.0, 2.1, 2.2, 2.3 | 2.16 |
| A check returns the first copy of an edge at once, and raises no exception for each edge that the gateway does not keep | 2.1, 1.9, 2.1, 2.1, 2.2 | 2.08 |
| A member sizes a job once. Its own time stayed at 2.2 ms. | 2.0, 2.0, 2.1, 2.1, 2.2 | 2.08 |

Together they removed 11% of the Python calls.

## The number of gateways

750 members, 40 models, 8 cheaters, etcd and 500 accounts shared 32 vCPUs with the load generator. Each cell is one new co-op, which got `short:2000:8` and then `short:4000:10`. Old and new ran alternately.
Old is `107da071`, and new has the changes above, and twenty unrelated commits.

| Gateways | On time of 2,000/s: old, new | On time per second of 4,000: old, new | The gateways' CPU ms there: old, new | All roles, new |
|---|---|---|---|---|
| 8 | 82.6, 92.6% | 2,060, 2,344 | 3.9, 3.5 | 9.0 |
| **12** | 98.2, 99.2% | 2,041, **2,985** | 4.6, 3.7 | 9.0 |
| 16 | 85.5, 97.0% | 2,382, 2,352 | 4.5, 4.6 | 10.9 |

With 8, the gateways saturate, and refuse while a third of the machine idles. With 16, all roles compete for the cores, and each gateway's batches are smaller.

## Beside the release

The same machine type and 12 gateways, in three alternating runs of `short:2000:8 short:2000:8 short:4000:10`. The release's benchmark uses one account, and ours 500.

| | `066d9f5` | `acd2489e` |
|---|---|---|
| 2,000/s in a new co-op: on time, % | 64.8, 80.4, 95.6 | 93.1, 99.98, 98.1 |
| 2,000/s again: on time, % | 100, 100, 100 | 99.3, 100, 100 |
| First token, p50 / p99 ms | 82 / 441, 64 / 133, 74 / 292 | 117 / 617, 125 / 454, 114 / 430 |
| On time if each later token had only 200 ms after the first, % | 97, 100, 99 | 73, 72, 72 |
| CPU ms: gateways / members | 4.3 / 5.7, 3.7 / 4.5, 4.1 / 5.2 | 4.7 / 6.8, 4.3 / 5.4, 4.6 / 6.5 |
| 4,000/s: on time per second | 2,665, 3,058, 2,626 | 2,492, 2,776, 2,542 |
| Late, of those admitted | 3.6, 0.05, 0.6% | 6.2, 1.1, 9.8% |
| CPU ms: gateways / members | 3.9 / 6.0, 3.7 / 4.8, 4.2 / 5.7 | 4.2 / 4.9, 3.9 / 4.7, 4.0 / 5.0 |

So a new co-op is now faster than the release's, but **a warm one is still slower**: by 3 to 9% at the peak, and by 35 to 60 ms to the median first token. The gaps between its tokens probably come from the [ticks](gateway-cpu.md); that was not measured.

## What stands in the way

At 9.0 ms in all roles and 0.35 in the client, 32 vCPUs allow about 3,400 requests/s. The target needs 7.6 ms. The members' kernels take about 1.2 of those 9.0, so the rest is Python, spread over some 2,000 calls per request in gateways alone.
The first token's target pulls the other way: members take 4.1 ms only while chains are paced, and 6 at 2,000/s, but a paced prompt waits for up to 120 ms.

Compiling the gateway's modules is the only large saving in sight, and was not tried, because an installation would then need a C compiler.

## Other shapes

`python -m benchmarks.shapes -- --standin-count 4 --members 30`: 64 streams, one gateway, 6 vCPUs, one run with the changes above.

| Shape | Requests/s | CPU ms: members | Gateway | Replicas |
|---|---|---|---|---|
| 1 + 1 | 528 | 1.7 | 1.8 | 0.3 |
| 24 + 4; as chat text; not streamed | 295; 239; 234 | 3.7; 4.9; 4.0 | 2.3; 3.0; 2.7 | 0.4; 0.5; 0.4 |
| 4,000 + 15 | 7.2 | 638 | 46 | 70 |
| 200 + 1,000 | 1.8 | 630 | 132 | 11 |
| 1,155 + 211; as chat text; not streamed | 6.2; 6.0; 6.4 | 241; 221; 231 | 36; 37; 33 | 12; 11; 13 |
| With a temperature; `top_p`; `top_k`; stop strings | 5.3; 5.6; 5.4; 6.3 | 264; 249; 271; 229 | 41; 37; 38; 38 | 13; 13; 16; 14 |
| With a repetition penalty | 6.0 | 243 | **60** | **35** |
| `small` models | 2.2 | 897 | 87 | 114 |

Long prompts and `small` models cost their larger arithmetic. The gateway's figure for 4,000 + 15 includes 22 refusals per request, and that for `small` 7.
The penalty was again the worst gap, since most of its tokens need a replica. Three co-ops ran that shape at once, three times, with 48 streams on 2 models:

| Change | Gateway, CPU ms | Replica |
|---|---|---|
| Before | 62.8, 56.8, 62.0 | 36.8, 28.2, 30.2 |
| A frame's selections share a call | 55.3, 55.2, 60.8 | 32.4, 27.9, 28.0 |
| The last block's layout is built once, and not per token | 53.4, 52.9, 59.5 | 28.5, 28.5, 28.7 |

That is 9%, so most of the gap remains: a task per token, and up to 4 kB of prompt IDs in each selection.

## What failed

| Design | Result |
|---|---|
| `__slots__` for a member's jobs, with its tag and the spool's index inlined | `member_path`, three pairs on one core each: 873, 872 and 904 µs per frame became 854, 960 and 895. Not kept. |
| Closes, results and ends of streams wait for a link's next write | Not built. A saturated loop already joins what one iteration sends, so capacity would not grow. |

## Wrong guesses

- **One new mechanism had made requests much dearer.** The release makes nearly as many calls.
- **A call per selection was the penalty's cost.** Joining the calls saved 6% of the gateway.
- **`py-spy` could profile a loaded gateway.** Without `--nonblocking`, its pauses made the gateways refuse 60% of the requests.
