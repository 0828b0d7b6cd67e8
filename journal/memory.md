# Memory under a steady load

## Problem

In a 30-minute soak at `2f2fa7d` or shortly before, members, gateways and coordinators gained 0.04 to 0.2 MiB per minute in
the second half. A thread in each node then sampled object counts, container sizes, `mallinfo2` and tracemalloc every two
minutes, and `/proc/PID/smaps` showed which mappings grew. The guess was a leak of Python objects; none was found.

| Cause | Evidence | Change |
|---|---|---|
| A failed request was cyclic garbage: error, traceback, frame, error. Gateways collect only every 50,000 allocations. | In an overloaded run, a gateway held 9,384 tracebacks with their requests, and grew from 58 to 78 MiB. | The traceback is dropped once the error is encoded. A later overloaded run held 51 to 53 MiB, with fewer refusals, so the two are not comparable. |
| Free pages stay in the heap. | A coordinator's allocated bytes rose by 1 MiB in 8 minutes, and its free bytes by 3.4. | `malloc_trim` every 30 s. |
| Each thread gets an arena, whose free top `malloc_trim` does not release. | The settler had 21 arenas, many of 1.2 MiB, 20 MiB in all. A replica had 30, with 18 MiB. | Services use two arenas. |
| Bounded structures fill. | A replica's 4,096 cached verdicts; 300 points of history. | None. |

An idle HTTP connection also kept its last request's body, which is now not stored on the request.

## Results

`python -m benchmarks.memory_soak -- --standin-count 3 --members 45 --gateways 2 --store etcd`, 100 requests/s on 3 cores,
one run each. Anonymous RSS in MiB; a coordinator includes its settler process.

| Build | Minute | Member | Gateway | Coordinator | Replica |
|---|---|---|---|---|---|
| Tracebacks and trimming (`62b6494`), stopped at minute 21 | 6 | 30.2 | 59.0 | 66.4 | 53.8 |
| | 21 | 30.3 | 59.6 | 70.0 | 55.6 |
| And two arenas (`5b36775`) | 6 | 29.8 | 57.6 | 58.4 | 50.7 |
| | 21 | 29.9 | 57.6 | 60.4 | 51.7 |
| | 30 | 30.0 | 57.7 | 60.8 | 53.2 |

Other changes landed between the two builds, and trimming was not measured alone. The remaining growth of coordinators and
replicas was not traced. Heavy-tailed lengths keep raising the largest batch seen, which may explain it.
