# Speculative decoding in flight

One stream leaves all members but one idle, and over home links half of each token's time is latency. The gateway therefore sends
draft tokens behind the last released one, without waiting.

## Design

| Choice | Rejected | Reason |
|---|---|---|
| The gateway drafts | The first member | It is trusted, knows the tokens, and is where the round trip ends. |
| Each decode position is its own step and commitment; a member merges those that queue | Multi-row steps | The plain messages and verification stay unchanged, a draft leaves as soon as it exists, and a slow member batches by itself. |
| A rollback carries a gateway tag per member, and commitments cover the branch | Any step with a lower position, as `protocol-2.md` planned | A neighbour could then erase an honest member's evidence. With tags but no branch, it could delay a genuine rollback until those positions were released. |
| The branch number is the rollback's position | A counter | A branch starts with a released token, so these positions only grow. |
| A rollback travels with the steps | A broadcast that cancels stale work | Stale steps are ahead of it and move as fast, so it waits for one pass at most. |
| Nobody pays for rejected positions; the ticket bounds them | Charging the requester | Prices and receipts stay those of a plain job, so P4 and P5 need no new argument. A member cannot skip them, since it cannot tell which will be accepted. Paid waste could be farmed by a last member. |
| The draft model is a Q8_0 file in the manifest | A second published model | That would need members and placement, and has its own revocation. |
| The draft samples with the request's Gumbel noise | Rejection sampling | The answer does not depend on the draft, and acceptance at temperature 0.7 is only 4 points below greedy. |
| Acceptance is estimated per request, also from unsent drafts | Per model | No account can affect another's, and drafting resumes by itself. |

## Acceptance

24 answers of SmolLM2-1.7B-Instruct (3,763 tokens; `benchmarks/speculation/prompts.py`), with SmolLM2-135M-Instruct in bfloat16 as
the draft. They set the priors, so the timed runs below use the same prompts as the calibration.

| Draft model's share of right tokens | Chat | Code | Summary | Writing |
|---|---|---|---|---|
| Temperature 0 | 0.75 | 0.92 | 0.71 | 0.66 |
| Temperature 0.7 | 0.69 | 0.88 | 0.66 | 0.64 |

| Lookup, by match length | 1 | 2 | 3 | 6 | 12 |
|---|---|---|---|---|---|
| Right | 0.15 | 0.37 | 0.52 | 0.69 | 1.00 |
| Right when the draft model disagrees | 0.01 | 0.06 | 0.05 | 0.00 | 2 of 2 |

So lookup is used only for the longest matches, or without a draft model. The softmax of the draft's noisy logits is close to its
acceptance rate in every range. Its two best tokens contain the right one 86% of the time, against 74% for the best; using that
needs tree attention and commitments per tree node, and was not tried.

## Small models

With `tiny` stand-ins (`benchmarks/inference.py medium:4:12 medium:40:12 -- --standin-count 3 --members 30`, 4 cores of a busy machine,
one run each) lookup raised the CPU time per request from 204 to 226 ms and from 66 to 73 ms. A rejected row costs as much as a token
there. Blocks under 8 million parameters now speculate only on an otherwise idle gateway.

## Results at c3775e1

SmolLM2-1.7B in bfloat16 on four members of 4 cores, 40 ms round trips, 20 Mbit/s, checks on, 40 tokens after the first. The host had
other load, on other cores where it was pinned. Each run uses one prompt of each kind, at temperatures 0 and 0.7, and alternates the
modes per request. Plain rates are timed over 6 tokens. All 24 speculative answers equalled the plain ones.

| Tokens/s, median of 8 requests | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| No drafts | 4.33 | 4.51 | 4.46 |
| Draft model | 12.93 | 15.70 | 10.57 |
| llama.cpp RPC, 4 drafts | 4.81 | 5.15 | 4.18 |
| 4 streams in all: no drafts, draft model | 15.0, 28.7 | 15.5, 29.3 | 14.6, 29.4 |
| 16 streams in all: no drafts, draft model | 47.1, 50.5 | 43.6, 46.6 | 45.0, 49.8 |

llama.cpp's third run, and its runs without drafts (3.13, 3.21 and 2.99 tokens/s; 16 streams 9.8 to 10.0; 1,155 tokens in 36 to 37 s)
did not alternate with ours, and had all processes on 4 cores. That costs one stream little, since its servers work in turn. It may cost
the batches more; with all our nodes on 4 cores too, the long prompt took 8.4 s instead of 3.7 s. Its output head ran on the client, which
beats its default (2.45 tokens/s), where logits cross a link. Draft lengths of 3, 6, 10 and 12 gave 5.1, 5.1, 4.3 and 3.7 tokens/s.

Lookup alone, one run each on 4 shared cores: 4.07 to 5.02 tokens/s over home links, and 54 to 61 for SmolLM2-135M on loopback. The worst
single request ran at 0.94 times the plain rate in both, which is within the spread of the plain runs.

A round takes about 225 ms, and at 74% acceptance yields 3.8 tokens: 17 tokens/s if drafts were free. The median is 13.

## Prompts that did not set the priors

One pair at `a8d9a46` with `--prompt-index 3`, and every process on the same 6 cores of a busy host: 3.6 tokens/s without drafts, and 9.3
(6.2 to 31.1) with them, a gain of 2.6 against the 2.9 above. All eight answers equalled the plain ones. llama.cpp with 4 drafts gave 1.8,
far below its earlier 4.9 for an unknown reason, so this pair says nothing about the ratio between the systems.

## Both systems in turn, on those prompts

The changes up to `d9b6ff2`, applied to `13935e2`. The five emulated 4-core machines shared 8 cores of a busy host, which limits our pipeline more than
llama.cpp's servers, since those work in turn. Each run has its own four prompts, at temperatures 0 and 0.7. All 24 answers equalled the plain ones.

| Tokens/s, by `--prompt-index` | 4 | 5 | 3 |
|---|---|---|---|
| No drafts | 5.26 | 4.09 | 3.98 |
| Draft model | 13.22 | 14.34 | 12.28 |
| Gain per request: median; minimum | 2.69; 1.90 | 3.59; 2.11 | 3.01; 2.32 |
| llama.cpp: 0, 3 and 6 drafts | 3.60, 5.77, 5.76 | 3.55, 5.27, 4.57 | 3.61, 4.62, 4.06 |
| 16 streams: no drafts, draft model, llama.cpp | 47.7, 46.9, 10.6 | 37.4, 43.0, 10.5 | 39.2, 44.9, 10.4 |
| First token of 1,155, s: ours, llama.cpp | 7.1, 35.8 | 5.0, 36.1 | 5.6, 36.1 |

The 16 streams mix calibration prompts with new ones, and llama.cpp ran them only without drafts.
