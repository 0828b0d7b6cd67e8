# Baseline

Tag `baseline`, commit 750dbf509e58241bd2ff496a8f65d523ce31008f: the first commit at which the end-to-end tests of the
main job were seen to pass on a fresh clone (the `openai` client against transformers, conviction, tampering,
revocation, the wheel and the git install). Later versions are measured against it.

```sh
env -u OPENBLAS_CORETYPE -u OPENBLAS_L2_SIZE python benchmarks/inference.py \
    short:1000:10 short:2000:15 medium:250:15 full:15:20 --check-fraction 0.05 \
    -- --standin-count 40 --members 750 --gateways 10 --store etcd --behavior 8:skip=0.05
```

A 32-vCPU AMD EPYC VM that also ran the load generator; `tiny` blocks; replica mode. The driver script is that of
commit e7409e3. Three runs, and one for `full`.

| Workload, offered/s | On time/s | First token p99, s | CPU ms per request |
|---|---|---|---|
| `short`, 1,000 | 978, 1,000, 1,000 | 1.8, 0.32, 0.73 | 28.4, 25.6, 26.2 |
| `short`, 2,000 | 1,004, 1,289, 514 | 8.3, 7.7, 11.0 | 19.2, 19.2, 21.1 |
| `medium`, 250 | 98, 105, 86 | 5.6, 6.6, 5.4 | 234, 231, 232 |
| `full`, 15 | 15 | 1.5 | 1,923 |

No honest chain gave a wrong answer and no honest member was convicted. Members took three quarters of the CPU, and
overload collapsed the on-time rate instead of levelling it. journal/batching.md continues from here.
