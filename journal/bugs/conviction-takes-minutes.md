# One conviction takes minutes

**Partly fixed:** the cheater no longer serves for most of that time. The time itself is unchanged.

**Found by** model-run measurements at real size: 8 to 12 minutes on a 30 GiB model after 1,155 positions. It was reproduced in one process on `tiny`.
A skipped last block after 8,000 positions took 37 s of CPU time to convict, against 0.03 s to replay. The delayed checks of large blocks were not
reproduced; they need blocks of 17.5 GiB.

**Cause.** Only the NumPy reference convicts. It runs once in float64 and 32 times with noise, each time over every position up to the first wrong one.
The time is finite, and only the member's window bounded the jobs that it served meanwhile.

**Fix.** A job that is still an outlier after the reference and 3 noisy runs makes its member a suspect. Every gateway polls each replica for its suspects
once a second, and fills their windows until the verdict. That covers both modes; a failed screen alone would not, and a lying screener could cause one.
The verdict, the evidence and the credit do not depend on it.

| On `tiny` | Result |
|---|---|
| A skipped last block after 4,000 positions | Suspected after 0.9 s of CPU time, convicted after 8.1 s |
| 12,024 honest outputs on inputs searched to frame their members, of which 5,314 scored above the floor and 892 above 0.1 | None suspected; each was acquitted by the first noisy run |

So the first replay's score would have been the wrong signal. If an input amplifies one direction, the worst case, an honest member is suspected with a
probability of about 0.2%, and then gets no new job until its acquittal.

**Cost.** One more call per second from each gateway to each replica. If the suspect is a block's only holder, the model's requests wait or get 429 until the
verdict. Nothing was run at real size.

**Tried.** Stopping after 8 noisy runs gave the same verdict in 9.4 s. It was not kept, even for a score far above the tolerance. The neighbour chooses the
input, and can look for one where rounding flips a steep function. The honest member's error is then large, and it is convicted if no noisy run flips too. If
each run flips with probability 1/2, that is 1 in 256 inputs with 8 runs, and 2e-10 with 32. No such input was constructed. The runs also decide which
choices of experts count as ties. A faster conviction is not worth weakening the promise that no honest member is convicted.

**Examined by arithmetic.** Runs with 256 times the noise would match today's 1.5e-16 with 5 runs, where the error is linear in the noise. A steep function
needs each with both signs, which makes 10, and large noise can pass over a narrow region that honest rounding hits. That is a weaker argument for a gain of three
times, which leaves minutes. Pausing the member after the first replay would need a second verdict in the protocol, and would let a neighbour pause an honest member.

**Not tried.** Leaving the prompt's rows out of the last layer, as the kernels do, helps only a last block, and by one layer in about ten at real size. It also
changes the seeded noise, and so possibly the verdict on saved evidence. Noisy runs in the compiled kernels would make a kernel's defect convict.

**Tests.** `test_member_gets_no_job_while_its_conviction_is_computed` in `tests/gateway/test_replica_status.py`, and `test_framed_member_is_not_suspected`.
`test_conviction_after_a_prompt_recomputes_it_only_a_few_times` in `tests/audit/test_judge.py` is an expected failure.
