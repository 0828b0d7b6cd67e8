# Admission refuses bursts of short requests

Found by a benchmark of 750 members, which served 1,357 to 1,919 of 2,012 `short` requests/s.

**Reproduction.** On 3 cores of a busy machine, whose speed moved by a quarter between runs:

```sh
python benchmarks/inference.py short:120:5 short:240:15 short:300:15 short:900:12 --check-fraction 0.003 \
    -- --standin-count 7 --members 60 --gateways 1 --replica-budget 0.005
```

**Cause.** In a trace of the limit, every fall followed the event loop's delay, at 1.1 to 2 times its target of 45 ms.
The deadlines' own pressure stayed at 0.3 or less. The gateway used 3.2 to 3.8 ms of CPU per request at 240 and 300/s, so it was near saturation.

**Attempt.** A target of 100 ms, which a short request's slack seemed to allow. Three alternating runs, as refused and late requests:

| Target | 240/s | 300/s | 900/s |
|---|---|---|---|
| 100 ms | 0, 0 | 386, 44 | 8,477, 122 |
| 45 ms | 169, 0 | 1,292, 0 | 8,919, 0 |
| 100 ms | 770, 93 | 961, 38 | 8,202, 229 |

It served more in five of six phases, but made up to 9% of the admitted requests late, so it was not kept. Time in the
socket's queue precedes admission, and only the loop's delay shows it. More gateways should avoid the refusals.

**Fix.** A burst may delay the loop by 70 ms, and only a delay that lasts for seconds is held to 45 ms. While the limit refuses requests, the loop's delay also counts
against each first token's deadline, which the attempt above lacked. See [the cost model](../cost-model.md). On 5 cores, `short:400:12` then had no refusal instead of 299, and three times that rate made 0.4% of the admitted requests late, in one pair of runs.

**Test.** `test_burst_of_short_requests_that_are_on_time_is_admitted` in `tests/gateway/test_admission.py`.
