# Recurrent layers: Qwen3.5 and Qwen3-Next

Three of four layers of these families keep a state of 2 MiB instead of keys and values. Rollbacks, failovers and reused prefixes all
cut a cache at some position, which a state does not allow. No trained checkpoint was available, so everything here ran on generated weights.

## Returning to an earlier position

Sizes are per layer of Qwen3.5-35B-A3B, whose attention layers take 2 KiB per position.

| Option | Verdict |
|---|---|
| A snapshot per page, or a log of the recurrence's inputs | Any position works, but for 24 to 32 KiB each. A context of 32,768 would take over 22 GiB in 30 layers. |
| Sparse snapshots, and recomputing the rest from the block's input | The recomputation may flip a near tie that the member has committed to, and the scheduler would not know its time. |
| One state that is updated in place, and a copy that lags by 32 positions | It runs the recurrence twice. A failover also shares a cache whose last pass may still be running, and would copy a state that is half written. |
| Snapshots that thin out with their age | The memory is logarithmic, but the scheduler would have to know which ones each member has. |
| **A state per chunk of 32 positions, a log of the chunk, and a snapshot every 512** | Chosen: 4.2 KiB per position, and 11.6 MiB per job. |

A position reads its chunk's state and the log so far, and appends to the log. Only the chunk's last position writes a state, into a new page. So nothing that
a committed position needs is ever overwritten, as with keys and values: `truncate` only lowers a count, and `share_prefix` copies one log and needs no lock. A decode step
reads 2 MiB instead of reading and writing it, and all three of its products use the existing tile kernel. Within a long pass, the chunks that nobody
can return to borrow the pages of a later one.

The chunk is as long as `MAX_UNCOMMITTED_COUNT`, so two chunks cover every rollback and failover. `member/` did not change: it already rebuilds
whatever a shared prefix lacks. The scheduler rounds a prefix down to a snapshot, which recomputes 256 positions per turn on average. With snapshots every 256
positions, that would halve, and the memory per position would nearly double.

With 4 layers of that model's heads and a dense MLP of 2,048 in bfloat16, on one busy Zen 4 core, a prompt position took 3.61 ms, and 3.17 with the three recurrences
removed. A decode step took 25.4 ms either way. That is one run.

The manifests and job sizes of the ten earlier families, plain and in Q4, were byte for byte the same before and after.

`benchmarks.cold_steps` on `tiny`, in three alternating runs on one quiet Zen 3 core, took 142, 128 and 143 µs for a decode step after 1,260 positions before the change, and 127, 135 and 132 after it.
Its prefill took 1,481, 1,433 and 1,508 µs, and then 1,436, 1,455 and 1,441.

## Drift

A state keeps its errors for as long as its head remembers. On random rows they average out. On rows that repeat, a machine rounds the decay and the sum alike at every position, so
the error grows linearly, while the judge's noise was independent per product. The kernel avoids most of that: it multiplies decays in float64, and rounds the state once per chunk. But
the contract allows any float32 order, such as transformers' update by position. So a noisy run multiplies the state after each chunk by factors that are equal in all chunks. Their RMS
is the drift bound, which makes 3e-8 per position, about one rounding.

`benchmarks.tolerance.recurrence`, with one layer whose heads have 128 channels. Cells are scores, and the floor is 1e-4:

| Input | Positions | The kernel, with drift | Transformers, by position | Its share of the tolerance; without the repeated noise | A float16 state, which was convicted |
|---|---|---|---|---|---|
| Random rows | 4,096 | 3.0e-6 | 9.5e-7 | | 3.7e-3 |
| One row | 4,096 | 2.7e-6 | 7.7e-5 | | 0.1 |
| | 16,384 | 3.4e-6 | 3.2e-4 | 0.05; **3.2** | |
| A row that neither decays nor updates | 4,096 | 2.1e-6 | 4.8e-5 | | 0.043 |
| | 16,384 | 2.3e-6 | 2.1e-4 | 0.07; **2.1** | |
| A row that only accumulates | 4,096 | 1.3e-6 | 4.5e-5 | | 0.021 |
| A query that is orthogonal to its key | 4,096 | 5.4e-6 | 4.6e-5 | | 0.1 |

Without that noise, an honest member would have been convicted on long, repetitive input, and the million comparisons, whose inputs are short, would not have shown it. With four layers and 600
positions, honest scores were at most 2e-5.

[The manual](../docs/tolerance.md) has a million comparisons for each of the three families, without a conviction. No input needed more than two noisy runs. Natural inputs score higher than in
other families, up to 1.8e-3, and their screens disagree in up to 4 of 10,000 comparisons. The largest scores are those of single tokens. The likely reason is that a head's result is then its value times the product of
its query and key, which can be near 0 before the norm. These models have heads of 20 channels; with Qwen3.5's real heads, 48 probes scored at most 7.2e-6.

The quick test of Qwen3-Next failed on Python 3.11.2 with two screen disagreements, and passed on 3.11.7. The recurrence and the unseeded drift were wrong guesses: on 3.11.7, 2,240 draws of drift scored at most 7.5e-6.
Natural inputs come from `pydoc_data.topics`, which differs between those releases, and 3.11.2's text gives one of the ten jobs a near tie between two experts. In 40 runs, all 110 disagreements had different routing
digests; the job scores about 0.17 between such members. With another seed, none of 45,000 screens of that block disagreed. So for this model the test asserts that members with equal digests agree, and
`benchmarks.tolerance.honest` counts the exceptions.

`benchmarks.tolerance.experts qwen3_5_moe_text --request-count 5`, with 8 of 256 experts, 4 layers per block and 1,366 positions, convicted none of 20 honest jobs, of which 3 had a flip. It suspended none of 10 spans, and
convicted all 4 jobs with one expert fewer.

## GGUF files

llama.cpp's converter adds 1 to the norms' gains, stores `-exp(A_log)`, and reorders Qwen3.5's value heads, also in the columns of the output projection. The reader undoes each of those. Reordering columns keeps
Q4_0 and Q8_0 groups whole if a head is a multiple of 32 channels, as in every published model.

The converter splits Qwen3-Next's fused projection in two tensors, which may then have different types. Joining them would need a second rounding, so such a file is published as Qwen3.5's family, which has them separate.
Files that keep the fused tensor, `ssm_in`, are refused.

The converter of llama-cpp-python 0.3.38 wrote a generated checkpoint of each family in float32 and Q8_0. From the float32 files, the states of 80 positions equalled the original's bit for bit. It merges two pairs of matrices
of the dense Qwen3.5, under names that the `gguf` package 0.19 does not know yet. Qwen3.5's real vocabulary gave llama.cpp's tokens for 47 of its 50 test strings. The other three have combining accents,
which transformers' tokenizer composes, as ours does, and llama.cpp does not. No trained model's file was available.

## Not built

A snapshot at the end of each prompt, and drafts from their prediction layers.
