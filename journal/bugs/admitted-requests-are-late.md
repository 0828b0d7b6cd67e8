# Admitted requests are late under overload

Found by the [overload benchmarks](../admission.md#at-full-size): 90 to 98% of the admitted requests were on time.

**Reproduction.** On 3 cores of a busy machine, `benchmarks/inference.py mixed:25:45 --check-fraction 0.003 --
--standin-count 7 --members 60 --gateways 1` made 11 of 475 and 9 of 369 admitted requests late.

**Cause.** In the second run, all nine were first tokens in the first 12 s, and six had prompts of over 7,000 tokens, which took 2.4 to
5.0 s. A model's schedule predicts 0.6 s for one until it has measured its chain, and knows nothing of other models on
the same cores. The gateway's limit falls only after the delay. Late tokens of older streams, as at full size, did not occur.

**Attempt.** A long prompt counted as up to 200 streams instead of 70, so fewer ran at once. In one run, 4 of 568 requests
were late, but they were all four 8,000-token prompts, against 5 of 7 before. So it refuses long prompts without
making them punctual, and was not kept. A fix needs to know which members share cores, or to measure a chain before its first long prompt.

**Second attempt.** A saturated gateway with over 16 running requests refused a prompt that would fill 60% of its deadline at the mean measured speed of all small,
local models. The command ran for 30 s, alternately, on 3 cores of a busy machine:

| Code | Late of admitted | First token's p99, s |
|---|---|---|
| Unchanged | 51 of 303, 23 of 276, 15 of 245 | 4.2, 5.2, 4.3 |
| Shared speed | 13 of 293, 25 of 275 | 2.8, 2.7 |
| The same, also while not saturated | 5 of 235 | 2.3 |

The latest requests became less late, but the counts overlap, so it was not kept. The last variant is the most promising, but has one run, and a stale speed would refuse
long prompts for as long as short requests keep the gateway busy. It needs a speed that recovers without a long prompt.

**Fix for long prompts.** The [cost model](../cost-model.md) fits how much contention stretches the recent prompts of all routes, and the fit decays without samples. A prompt must also
fit the scheduler's limit whole, so an idle scheduler admits two of 8,000 tokens at once.

**Fix for remote members and saturated gateways.** [Busy machines](../busy-machines.md) has the limit of a remote scheduler, and that of a front end.

**Fix for held tokens.** A busy gateway's tick held the tokens of streams with little lead until just before their deadlines; see [a change of leader](../leader-change.md).
With that, 160 members and two gateways on 7 cores had no late request of 248 at `--steady full:60:20`, and none of 137 at `mixed:200:20`. These are about 3 and 10 times their capacity, in one run each, with 3 failovers in all.

**Fix for sudden overloads and slow steps.** Prompts on shared cores [start slowly, and streams that are ahead yield frames](../shared-cores.md).

**What remains.** On 32 shared vCPUs, [0.6 to 4.4%](../../docs/performance.md#overload) of the admitted requests are still late while an overload builds up. No test reproduces that.

**Tests.** In `tests/gateway/test_admission.py`: `test_long_prompts_of_models_that_share_cores_are_on_time_from_the_start`,
`test_first_requests_of_a_sudden_overload_are_on_time_on_a_slow_core` and `test_streams_that_are_ahead_yield_to_new_ones_when_shared_cores_slow_down`.
