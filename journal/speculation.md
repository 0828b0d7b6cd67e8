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
