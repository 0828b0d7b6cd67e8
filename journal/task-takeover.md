# Preempted threads and bursts on the 30 GiB model

In Q4 on eight 8-core members, a token took 0.24 s against a target of 0.217, and 16 streams got 35 tokens/s against 48. The machines are
AMD EPYC VMs whose hosts have other tenants. Weights are random, so only the audits checked the answers; all passed.

## Where the time went

**The wrong guess was that the kernels or the hops were slow.** `python -m benchmarks.roofline --thread-counts 8` gave 57 to 90 GB/s and
820 to 1,040 GFLOP/s. The Q4 kernel read 46 to 79 GB/s for one row, and ran 24 rows at 800 to 1,010 GFLOP/s.

A traced token of 240 ms spent 16 on the network (`real_size/time_hops.py`, plain TCP), 10 in the members' Python, and 213 in passes.
A member's mean pass was up to 1.5 times its median: when the host took one virtual core, seven threads waited for its task. Pinning threads
made that worse, and an idle period before a pass added only 1 to 2 ms to the median.

## Taking over a task

A product's task now writes to its thread's scratch memory, and a compare-and-swap decides who copies it out. A thread that has waited for 200
yields repeats the task that delays it. The preempted thread may resume after the pass, so it owns its scratch memory and keeps the weights mapped.

| Chosen at random for each pass of a running co-op | Never | After 200 yields | After 10 |
|---|---|---|---|
| Sum of the members' mean passes without the head, ms: one row | 210 | 157 | 158 |
| Four rows | 225 | 192 | 193 |

A first comparison, in a quiet period, showed no gain. Takeover does not replace the thread limit: beside eight busy loops, a pass took
430 to 620 ms with the limit and 1,120 to 1,300 without.

A stress run of 48,800 replays on oversubscribed cores gave identical bytes, and one crash at exit. The interpreter frees a daemon thread's
thread-local values while it runs. A forced case crashed 3 times of 3, and never once a local variable held the memory.

## Bursts

Sixteen prompts need about 2.5 s, but the median first token took 4. The first prompt to finish became a stream, and the others were sliced
and delayed for decode steps that could not arrive yet. Prompts of at most 64 tokens now run whole until some stream has 8 tokens. Never slicing
them was rejected by calculation: a token behind such a prompt follows it through all members, for up to 2 s.

| Change by itself | Before | After |
|---|---|---|
| Whole prompts in a burst, tokens/s; consecutive runs | 37, 36, 35 | 46, 46, 38 |
| Batches of 3 streams instead of 4; five alternating runs | 46 to 52 | 51 to 54 |
| Batches of 2, rejected | 46 to 52 | 46 to 54 |
| Tasks that shrink toward a product's end; ms for 1, 4 and 24 rows of two layers, interleaved | 4.57, 5.32, 27.9 | 4.49, 5.14, 25.7 |
| Twice as many tasks instead, rejected | | 4.59, 5.28, 27.3 |

## Result

`time_streams.py 1:24:24 1:24:24 1:24:24 16:24:32 16:24:32`. Members alternated between the commits; the gateway and two replicas ran the newer
one. No request was refused or failed over. The limit is 9.06 GB at the bandwidth measured right after the run, plus the ring's time.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| `9bdf26b`, ms per token | 246, 239, 220 | 248, 233, 253 | 258, 241, 241 |
| `37f8c83` | 184, 201, 198 | 191, 185, 179 | 194, 227, 239 |
| Its limit | 144 | 154 | 204 |
| `9bdf26b`, 16 streams, tokens/s | 35.6, 34.4 | 36.8, 36.6 | 34.5, 30.4 |
| `37f8c83` | 56.8, 56.7 | 58.1, 55.5 | 41.6, 40.8 |

After run 3, one member measured only 28 GB/s and 269 GFLOP/s. An earlier series without the last two changes gave medians of 207 ms and 45
tokens/s, against 243 and 27. The baseline of the targets, 1.3 s and 6 tokens/s at `1cf7ee6`, is from other machines.
`benchmarks.cold_steps` showed no change on `tiny` beyond its noise of 40%.
