# A model's reasoning was returned as its answer, and a schema suppressed it

**Found by** a model-run trial of the API beside llama.cpp's server. With Qwen3-Thinking's template, `content` was
`"\nMaybe the sum is 5? No, ...</think>\n\nThe sum is 4."`. The prompt holds the start tag, so no client could split it.
With `response_format`, the model had to write JSON inside that open `<think>`.

**Cause.** The reply was parsed only for tool calls, and the grammar applied from the first token.

**Fix.** Every chat reply is [parsed](../reply-parsing.md), and the grammar begins with the reasoning, which it leaves free.

**Cost.** Reasoning now counts toward the `max_tokens` of a constrained reply. `reasoning_effort: "none"` gives the former speed.

**Tests.** `tests/api/test_reasoning.py` and `tests/model/test_reasoning_grammar.py`.
