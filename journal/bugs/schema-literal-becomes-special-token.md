# A literal became a special token

**Found by** the model-run test of the API's clients. `enum: ["<|im_end|>"]` gave `{"value": "`, with `finish_reason:
"stop"`.

**Cause.** llguidance encoded forced text with the model's tokenizer, and allowed only that token.

**Fix.** llguidance gets only the bytes that each token adds to an answer, and forces no token. The model chooses among
all spellings.

**Cost.** A seed gives another constrained answer than before, and a weak model may spell a key in more tokens.

**Test.** `test_schema_is_enforced` and the seeded property test in `tests/model/test_grammar.py`. The reproduction on
separate processes now passes.
