# `selftest` could fail an honest machine on a recurrent block

**Found by** a random failure of `test_quantized_family_passes_its_selftest[qwen3_5_text]`, whose drift had no seed.

**Cause.** `selftest` failed a block whose score against float64 exceeded the manifest's floor. The judge does not: it raises the tolerance of a sensitive position. Without injected drift, the first block of
a generated Qwen3.5 model in Q4 scores 1.7e-6, against a floor of 2e-4.

**Fix.** `selftest` calls the judge's own comparison with float64 and its noisy runs, and skips only the float32 replay, which would share the machine's errors. No verdict of an audit changed.

**The first fix was wrong.** The noisy runs multiplied in the machine's own kernels, so their error raised the tolerance eightfold above itself. A machine whose kernels were wrong by 30% passed with a score of 0.96, and
would have been convicted. Its test had replaced only the replay. In a selftest the noisy runs are now in float64, and the test makes every use of the kernels differ. The table did not change.

| Drift on that block | Seeds | Above the floor, which used to fail | Fail now |
|---|---|---|---|
| 1e-6, the contract's bound | 1,000 | 31 | 0 |
| 1e-5 | 100 | 99 | 1 |
| 3e-5, 1e-4 and 1e-3 | 100 each | All | All |

**Cost.** On such a block, a machine with ten times the contract's drift now passes, as those jobs would pass an audit.

**Tests.** The case with seed 24 of `test_quantized_family_passes_its_selftest`, and `test_selftest_fails_a_machine_whose_kernels_agree_with_themselves_but_not_with_float64`.
