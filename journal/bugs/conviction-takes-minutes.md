# One conviction took 105 replays

**Partly open.** A late position still takes 13, which is about 100 s on the 30 GiB model.

**Found by** model-run measurements at real size: 8 to 12 minutes on a 30 GiB model after 1,155 positions. On `tiny`, a skipped last block after 8,000 positions took 37 s of
CPU time to convict, against 0.03 s to replay.

**Cause.** Only the NumPy reference convicts. It ran once in float64 and 32 times with noise, each time over every position up to the first wrong one, and each
run took three replays.

**Fix.**

1. A job that is still an outlier after 3 noisy runs makes its member a suspect, which gets no job until the verdict. None of 12,024 honest outputs on inputs searched to frame their
   members was suspected, although 892 scored above 0.1. So the first replay's score would have been the wrong signal.
2. The wrong row is judged alone first. Its last layer needs only the keys and values of the earlier positions.
3. Noisy runs multiply by the weights in the compiled kernels. We had rejected that, believing that a kernel's defect could then convict. But the runs are scored against the float64
   reference, so a defect only raises the tolerance.
4. A gross error convicts after 10 runs or more; [Tolerance](../../docs/tolerance.md#the-judge) has the rule.
5. The float64 reference multiplies square tiles. BLAS had copied all input rows for each 64 columns: 3.1 s for 512 rows by 5,120 x 13,824, against 2.0 to 2.3 s, which is its peak.
6. A gateway reports a suspect as a failing holder, so placement replaces it at once. Its block used to wait for the verdict before a download began.

Replays per conviction after 1,155 positions, for a skipped first / last position, with an int16 cache (`python -m benchmarks.tolerance.cost`, one thread, one run or a median of 3):

| | `tiny` | 7 layers of the 135M shape | 7 layers of the 30 GiB shape |
|---|---|---|---|
| Before | 3.5 / 157 | 3.4 / 126 | 6.4 / 105, estimated with a float32 cache |
| With 2 and 3 | 3.7 / 20 | 1.8 / 55 | |
| With 4, at bd1c483 | 2.4 / 8.2 | 1.4 / 29 | 1.2 / 15.8 |
| With the [test of attention scores](../framing-searches.md), at 647ad1b | 2.7 / 9.2 | 1.1 / 34 | 1.2 / 16.8 |
| With 5, in passing checks; two runs | | | 1.2 / 14.3, and 1.2 / 13.9 |
| The same in replays, at 4783e417, on a core of its own | | | 1.3 / 13.1 |

The two smaller shapes ran NumPy's BLAS with AVX2 only, against kernels with AVX-512. The weights are random. A trained model's norms and scores
err more: four jobs of prose on inner blocks of SmolLM2-135M needed 14 to 17 noisy runs, and took 1.1 to 1.3 / 33 to 47 replays. As many runs would take 17 to 20 on the 30 GiB shape, by calculation. The target for a last position was 15.

The fifth row's runs shared their core's sibling with other work. Their separately timed replays took 58 and 41 s, which gives 12.0 and 16.6 replays, and 0.84 and 1.19 for a passing check.
That check is one replay, so we divided by it instead. In the last row, a replay took 50 s and a passing check 1.07 of that, while the machine's other cores were busy.

**Open.** One replay, a reference of about 2.5 and ten noisy runs of about 1 remain, and each must cover the whole prompt. The member gets no job after the third run. Fewer runs need larger gaps to the noise than
the test of linearity allows. A run misses an amplified error with a probability of up to 49 times the largest error of a norm, and 1e-17 is needed because a neighbour can try seeds. With the 0.002 of SmolLM2
that is 17 runs, and five would need 8e-6. Commitments to every layer's output would convict in one replay, but quadruple the evidence, and sampling layers weakens P4.
`test_conviction_after_a_prompt_recomputes_it_at_most_six_times` in `tests/audit/test_judge.py` is an expected failure.

On SmolLM2, no implementation of this judge can reach 15. Four jobs of prose, of 1,155 positions on blocks of 9 layers, took these replays on one Zen 4 core at `de4456cf`:

| | Measured | If noise and the tests of linearity were free |
|---|---|---|
| The replay | 1 | 1 |
| The float64 reference | 3.1 to 3.4 | 2 |
| One noisy run: 0.8 for weights, 0.5 for the test of the scores, 0.5 for attention, 0.4 for noise and the rest | 2.2 to 2.3 | 1 |
| With 14 to 17 runs | 35 to 41 | 17 to 20 |

Fifteen replays pay for four noisy runs. A run misses the threshold of [a saved attack](../framing-searches.md#a-softmax-as-a-threshold) in 17 to 19 of 1,000 seeds: its errors then pass the test of linearity, and the honest member's score is
over 8 times the run's. Four runs all miss it for one input in eight million, and a neighbour can try that many offline. A stricter test would stop that attack, whose norms err by 0.008, but random tokens already reach 0.006.

**Cost.** If the suspect is a block's only holder, the model's requests wait or get 429 until the verdict or its replacement's admission. A mixture of experts gains only from 3: its routers see every position, and each
run may show that a choice was a tie. The seeded noise changed, so saved evidence whose score was close to its tolerance may get another verdict.

**Tried.**

- Stopping after 8 runs of sign noise, without a test of linearity. A few signs cancel exactly in half of the runs, and a neighbour can look for an input where rounding flips a steep function.
- Noise in only the suspect row, over a shared prefix. A search made the prefix amplify drift, and convicted 168 of 512 honest outputs in a prototype.
- All runs in one batch, by estimate. It spreads the cost of widening the weights over the runs, which 3 removes altogether.
- A seed from the member's signature, which a neighbour cannot search, by calculation. A bound of 1e-9 per audited job would then need about 9 runs, so 24 replays.
- Noise that is 256 times as large, by arithmetic. It can pass over a narrow region that honest rounding hits.

**Tests.** `test_member_gets_no_job_while_its_conviction_is_computed` in `tests/gateway/test_replica_status.py`. `test_suspect_is_reported_at_once_so_that_its_replacement_loads_before_the_verdict` in `tests/gateway/test_directory.py`. In `tests/audit/test_judge.py`: `test_framed_member_is_not_suspected`,
`test_smaller_error_needs_more_runs_of_only_its_row` and `test_conviction_after_a_prompt_recomputes_it_only_a_few_times`.
