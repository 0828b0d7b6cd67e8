# Results of parallel tool calls were given to the wrong calls

**Found by** a model-run test of the clients. A client sent the results in the order of their completion, and the model saw "Paris 30, Rome 5" for the opposite facts.

**Cause.** All three APIs link a result to its call by ID. The templates of Qwen, GLM and Mistral Medium print no ID, and only Harmony's results were reordered.

**Fix.** Adjacent results are sorted into the order of their calls, and a call without a result moves behind the others. Calls that share an ID keep their order.

**Cost.** Such a prompt differs from that of transformers, which has the same fault.

**Test.** `tests/model/test_chat_prompt.py`.
