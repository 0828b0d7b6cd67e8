# `selftest` can fail an honest machine on a recurrent block

**Found by** a random failure of `test_quantized_family_passes_its_selftest[qwen3_5_text]`, whose drift had no seed.

**Cause.** `selftest` fails a block whose score against float64 exceeds the manifest's floor. The judge does not: it raises the tolerance of a sensitive position. With drift at the contract's bound of 1e-6,
the first block of a generated Qwen3.5 model in Q4 exceeded its floor of 2e-4 for 31 of 1,000 seeds, by at most 39%. The judge passed all of those jobs, so nobody would be convicted. Without injected drift, that block scores 1.7e-6.

**Not tried.** The score against float64 could use the judge's tolerance. The judge now stops at its float32 replay when that agrees, so it would need a way to skip it.

**Tests.** The expected failure is the case with seed 24 of `test_quantized_family_passes_its_selftest`. Its other `qwen3_5_text` case has seed 0, and the other families keep random drift.
