# What the fixes since de4456cf cost on one machine

The question was whether the fixes to checks, ownership and health slowed the main job. They are measured together, and with the one-block failover that landed before them, so no fix has a figure of its own here.
Each ran alternately with the release, on an otherwise idle VM with 32 AMD EPYC vCPUs:

```sh
python benchmarks/inference.py --steady PHASE... --check-fraction 0.005 -- --standin-count 40 --members 750 --gateways 8 --store etcd --behavior 8:skip=0.05
```

| Phase | Commit | On time, % | CPU ms per request | de4456cf: on time, % | de4456cf: CPU ms |
|---|---|---|---|---|---|
| `full:55:30` | b3484711 | 95.9, 100, 99.8 | 531, 409, 485 | 77.9, 98.4, 100 | 562, 512, 465 |
| `full:55:30`, after `short` | dc2b5b7d | 97.5, 100 | 517, 410 | 99.4, 89.4 | 479, 528 |
| `short:1000:6` | dc2b5b7d | 99.98, 100 | 19.3, 19.2 | 100, 100 | 19.0, 18.1 |
| `short:1200:10` | dc2b5b7d | 100, 99.97 | 15.6, 16.7 | 99.5, 94.8 | 15.7, 18.3 |

The first pair of the second series exceeded its time limit of 260 s at both commits, and has no figures. Other tenants took 2.7 and 1.9 cores in the release's two worst runs.

No difference exceeds the spread between runs. The stand-ins have an int16 cache and no experts, so this omits the two largest costs: [float32 caches](kv-dtype-selection.md) and [expert traces](expert-routing.md).
