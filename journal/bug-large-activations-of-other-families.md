# A model without output norms can exceed its input range (open)

**Found by** a model-run test of the clients, with a generated Llama whose first layer has one row multiplied by a million. It published, stayed
servable, and every request got a 503 that named an honest member.

**Cause.** [The range](bug-large-activations-refused.md) follows from the weights only where norms bound each update. Other families keep 1e4.

**Considered, and not built.** A bound from the matrices' norms would be far above the real states of every trained model, and a higher default
applies to all, so either gives every model another manifest ID. Running sample tokens through each layer at `publish` would catch this model, but
proves no bound for other prompts, and makes the publisher load every layer. That is the change left to try.

**Test.** `test_range_admits_the_massive_activations_of_a_model_without_output_norms` in `tests/model/test_input_range.py`, an expected failure.
