# One conviction takes minutes

**Open.**

**Found by** model-run measurements at real size: 8 to 12 minutes on a 30 GiB model after 1,155 positions. It was reproduced in one process on `tiny`.
A skipped last block after 8,000 positions took 37 s of CPU time to convict, against 0.03 s to replay. The delayed checks of large blocks were not
reproduced; they need blocks of 17.5 GiB.

**Cause.** Only the NumPy reference convicts. It runs once in float64 and 32 times with noise, each time over every position up to the first wrong one.
The time is finite, and the member's window bounds the jobs that it serves meanwhile.

**Tried.** Stopping after 8 noisy runs gave the same verdict in 9.4 s. It was not kept, even for a score far above the tolerance. The neighbour chooses the
input, and can look for one where rounding flips a steep function. The honest member's error is then large, and it is convicted if no noisy run flips too. If
each run flips with probability 1/2, that is 1 in 256 inputs with 8 runs, and 2e-10 with 32. No such input was constructed. The runs also decide which
choices of experts count as ties. A faster conviction is not worth weakening the promise that no honest member is convicted.

**Examined by arithmetic.** Runs with 256 times the noise would match today's 1.5e-16 with 5 runs, where the error is linear in the noise. A steep function
needs each with both signs, which makes 10, and large noise can pass over a narrow region that honest rounding hits. That is a weaker argument for a gain of three
times, which leaves minutes. Pausing the member after the first replay would need a second verdict in the protocol, and would let a neighbour pause an honest member.

**Not tried.** Leaving the prompt's rows out of the last layer, as the kernels do, helps only a last block, and by one layer in about ten at real size. It also
changes the seeded noise, and so possibly the verdict on saved evidence. Noisy runs in the compiled kernels would make a kernel's defect convict.

**Test.** `test_conviction_after_a_prompt_recomputes_it_only_a_few_times` in `tests/audit/test_judge.py` is an expected failure.
