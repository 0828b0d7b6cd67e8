# A model with large activations was "servable", and answered no request

**Found by** a model-run test of models. With a Gemma 3 checkpoint whose rows reach an RMS of 12,105, 5 of 5 requests got a 503 that named an honest
member. The weights were generated; trained Gemma 3 12B and 27B were not measured.

**Cause.** `max_input_rms` was 1e4 for every model.

**Fix.** With output norms, each update is a vector with an RMS of at most 1, times the gains. `publish` adds the largest gains to the largest
embedding, which bounds every honest state, and raises the limit to the next power of ten (`model/input_range.py`).

**Rejected.** A higher default, which changes every manifest ID. Running sample prompts, whose result depends on the machine and proves no bound.

**Cost.** `publish` reads the embedding once more. An affected model gets a new ID when it is published again; `up` keeps the contract of a manifest
with the same weights and `config.json`. Other families have no useful bound, and [run a sample](large-activations-of-other-families.md).

**Test.** `test_chain_answers_as_transformers_and_passes_the_judge[massive activations]` in `tests/model/test_input_range.py`. The script on real
processes passes.
