# A pair that withholds its edge can err below the span's tolerance

**Found by** a [model-run review of the audits](span-tolerance-delays-conviction.md). Two neighbours that are honest while witnessed are never convicted for errors between a block's tolerance and a span's. **Open.**

**Cause.** A span's floor is 10 times a block's, and its noisy runs include the flips of the inner edge's int16 rounding.

**Tried.** A span's floor equal to a block's. These are the jobs that fail, with rounded MLP weights in one layer of block 1, a span of blocks 1 and 2, and a float32 cache:

| Model and cheat | Jobs | The block alone | The span | With a block's floor |
|---|---|---|---|---|
| `tiny`, 8 or 10 bits | 100 | 100 | 100 | 100 |
| `tiny`, 12 bits | 100 | 100 | 0 | 13 |
| SmolLM2-135M, 8 or 10 bits | 10 | 10 | 10 | 10 |
| SmolLM2-135M, 12 bits | 10 | 10 | 1 | 3 |

No honest job failed. The noise of the inner edge, not the floor, sets the limit, and only the missing edge says how it was rounded. So the floor stays. The pair gains at most the difference between 10-bit and exact weights, on jobs that are not witnessed.

**Test.** The expected failure `test_span_rejects_every_error_that_convicts_its_first_block` in `tests/audit/test_judge.py`.
