# Drift that was aligned with the input convicted a member within the contract

**Found by** the [framing searches](../framing-searches.md), as a possibility: they reached 0.4 of the tolerance. `benchmarks.tolerance.alignment` reproduces it with a stronger attacker, which fits the drift's
signs to an input that amplifies one direction. On SmolLM2's block 1 with a float32 cache, that convicted in 8 of 8 jobs, at up to 1.93 times the tolerance.

**Cause.** The tolerance was 8 times a sample of independent errors. `N` aligned errors reach `sqrt(N)` times their independent sum, and `N` is about 40,000 for that block.

**Fix.** For the direction `u` of the claimed error and the Jacobian `J`, drift can add at most `|J'u|_1 <= sqrt(N) |J'u|_2`. The noisy runs' projections on `u` estimate the last factor, so no gradient is needed. The tolerance now includes that bound.
It is small where errors spread over many directions, as on natural inputs. The same jobs score 0.19, and those of four searches at most 0.26.

**Cost.** No further run. On `tiny`, no cheat of `benchmarks.tolerance.detection` lost a conviction. On SmolLM2, of 20 jobs, 12-bit weights fell from 20 to 17 with a float32 cache. With int16, 8-bit weights fell from 20 to 18, and
a bfloat16 cache from 20 to 2. So version 1 evidence is still judged without the bound. A cheater that knows the dominant direction can hide an error up to the bound, at the price of finding it for each token.

**Still open.** The bound counts one position's products, and assumes linear errors. With the worst signs at each of 96 positions, SmolLM2 scored 0.51. With an int16 cache, forcing the worst flip on all 256 elements of all
positions still convicts on `tiny`, at 1.07 to 1.21; 16 flips per position score 0.32, and real flips 0.07. A factor of the square root of the positions would close that, and was not built: by calculation it is 34 for a chat-length job, which admits 8-bit weights.

**Tests.** `test_framing_by_an_input_that_is_aligned_with_the_drift` in `tests/audit/test_honest_members.py`. The expected failure is in `tests/audit/test_flips.py`.
