# Which models get an int16 KV cache

**Problem.** The [int16 cache](int16-kv-cache.md) makes the judge's noise about 15 times larger. On SmolLM2, two words then [hid a cheater](bugs/two-word-prompt-hides-cheater.md), and
with large key biases [every prompt did](bugs/biased-keys-leave-cheater-unverified.md).

**Decision.** `publish` and `up --model` use float32. `--kv-dtype int16` is granted only with a margin of 100 in the judge's own noisy runs, and a model whose float32 margin is below 1 is refused.
Stand-ins ask for int16, and pass. A manifest that `up` already serves keeps its contract, and so its ID.

These are the least margins over a model's blocks, on 32 evenly spaced tokens:

| Model | int16 | float32 |
|---|---|---|
| `tiny`, 4 and 8 blocks | 192, 178 | 2,050, 2,600 |
| `small`, 4 and 8 blocks | 140, 141 | 1,900, 2,190 |
| The tests' random checkpoints of 13 families | 53 to 208 | 125 to 1,990 |
| SmolLM2-135M-Instruct | 25 | 489 |
| `tiny` with query and key biases of 10, 30 and 100 | 45, 6.2, 0.57 | 938, 117, 10 |
| Of 150, 300 and 1,000 | 0.25, 0.065, 0.01 | 4.7, 1.2, 0.10 |

| Option | Result |
|---|---|
| Select int16 by the margin, by default | Built first. We expected trained and random weights to differ a hundredfold, and they differ by 2 to 8 times. SmolLM2's block 0 has a margin of 32, and the two words have 225 times its sample's norm error. A margin above that excludes the stand-ins too, and still proves nothing. |
| Refuse `--kv-dtype int16` if the margin is too small | It would break scripts that name the earlier default. They get float32 and a warning. |
| A margin above 1 for float32 | It would refuse the model with biases of 300, on which the judge convicts. |
| Per-channel offsets, or the members' roundings in the evidence | Not built: both change the kernels and the evidence format, and neither protects a published model. |

No cache type decides every input. What remains is [undecided, and not paid](undecided-checks.md).

The test takes 0.03 s on `tiny` and 1.3 s on SmolLM2-135M. It holds one layer at a time, and makes three NumPy runs of 32 tokens. It was not timed on a large model.
