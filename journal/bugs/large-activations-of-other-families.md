# A model without output norms could exceed its input range

**Found by** a model-run test of the clients, with a generated Llama whose first layer has one row multiplied by a million. It published,
stayed servable, and every request got a 503 that named an honest member.

**Cause.** [The range](large-activations-refused.md) follows from the weights only where norms bound each update. Other families kept
1e4.

**Fix.** `publish` runs 32 tokens, spread over the vocabulary, through the reference layers, one layer at a time. If an inner edge exceeds
the range, `max_input_rms` becomes 1e8, the widest range at which the judge is tested; above that, the model is refused. The result has only
two values, so the machine's rounding can change an ID only for a sample within rounding of the threshold, and a model whose sample fits
keeps its ID. SmolLM2-135M-Instruct reaches 1,085. An error about an edge outside the range, or a refused input, names the block and no
member. A sample proves no bound: a prompt that exceeds a range which the sample fits still gets that error. Rejected: a bound from the
matrices' norms, a higher default, or a margin above the sample, since each gives working models another ID.

**Cost.** `benchmarks/publishing.py --size-gib 4` on 2 cores took 2.5, 2.2 and 2.4 s in 77 MiB, and now takes 11.4, 10.4 and 11.2 s in 977
MiB.

**Test.** `test_chain_answers_as_transformers_and_passes_the_judge` and `test_model_whose_states_no_range_admits_is_refused` in
`tests/model/test_input_range.py`, and two tests of the errors in `tests/gateway/test_attempt.py`; all fail without the fix. On real
processes, the finder's model now answers 5 of 5 requests. `test_range_admits_the_states_that_one_rare_token_causes` is the
remainder's expected failure.
