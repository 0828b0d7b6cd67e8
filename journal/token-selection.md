# Penalties, masks and log probabilities

The API refused every parameter that changes logits. The logits exist only at the last member, and whatever it computes
must be reproducible from its receipt.

| Option | Result |
|---|---|
| Everything in the ticket and the receipt | Chosen for `top_k` and `min_p`, which are two numbers. A repetition penalty needs the prompt's tokens, which would then be stored in the ledger once per block. |
| The member runs llguidance | Rejected: members and replicas would need the tokenizer, and a library upgrade that changed one mask would convict an honest member. |
| The gateway sends a mask per step | Rejected: 6 to 32 KiB per token through a home link, and all of it is evidence. |
| The gateway holds the output heads | Rejected: 1.5 to 2 GiB per large model, for 40 models. |
| A replica applies the head to the committed state | Chosen for the rest. Members, receipts and the judge are unchanged, and failover needs no state. |

Gumbel-max sampling saves many of those calls. The member's token has the largest key. It still has after other logits
were lowered, so it is kept if it is allowed and unpenalized, unless `top_p`, `top_k` or `min_p` depends on the others.

Members return no states for the prompt. Scoring it (`echo` with `logprobs`) therefore uses the replay of full
verification, with its price. It also had its limit of 2,048 tokens, which refused lm-evaluation-harness's long prompts. That limit bounds
the replays after replaced tokens, and a request for at most one token has only one replay, so such a request may now fill the context. The gateway reads
the replayed states from disk, 64 rows at a time: 131,072 positions of hidden size 8,192 would otherwise take 4 GiB.

## Measurements

Milliseconds per token of one stream: SmolLM2-135M, 4 members, 80 tokens, `drafting=off`, at f925b0e. Three alternating
runs on 32 cores with a load average near 110, so only the larger differences are meaningful.

| Request | Runs |
|---|---|
| plain | 20.4, 26.2, 21.5 |
| `top_p` | 22.4, 25.8, 25.1 |
| `top_p` and `top_k` | 23.2, 24.5, 26.9 |
| JSON schema | 27.1, 27.9, 25.7 |
| `logprobs` | 31.0, 34.2, 31.8 |
| `repetition_penalty` and `top_k` | 30.3, 36.0, 33.1 |

This model's head is a fifth of its weights; a 32B model's is 2%. The cost that remains is the replicas': they are paid
nothing for it, and Qwen2.5 has a default repetition penalty. Each gateway therefore runs at most 256 such requests, and
`publish` warns about that default.

The default path: `python -m benchmarks.http_layer --rate 500 --duration-s 8` gave 0.938, 0.780 and 0.865 ms of server CPU
per request before 8246faf, and 0.915, 0.843 and 0.872 with it.

Against that co-op, with a template that has tools: LangChain (`invoke`, `stream`, `bind_tools`, `with_structured_output`),
LiteLLM, `llm` and guidellm 0.8.1 worked. lm-evaluation-harness scored 0.68 both there and on transformers, on 50 generated
multiple-choice questions; its 200 log-likelihoods differed by at most 0.0025.

At `2f58e7e` the clients ran again, against SmolLM2-1.7B in Q8, with the function-calling prompt of its model card added to its template.
The OpenAI SDK 3.80, LangChain, LiteLLM and `llm` all got calls with the default `tool_choice`, also two in one stream. One of these calls had
wrong arguments, which only `required` prevents. On SmolLM2-135M, lm-evaluation-harness 0.4.13 scored 0.62 on 100 generated questions with
batches of 1 and 64, as on transformers; 400 log-likelihoods differed by at most 0.0019. guidellm's sweep had no error, except 429 at 512
concurrent requests on 4 shared cores.

## What went wrong

`omit_defaults` was expected to drop the new trailing fields of `Sampling`. It does not for an `array_like` struct, which
would have invalidated every stored signature. The signed bytes now drop them only if both are unused; dropping them from
all version 1 receipts would let anyone add a `top_k` to an honest member's receipt.
