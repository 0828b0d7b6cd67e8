# YaRN changed every answer, but extended no context

**Found by** a model-run test of models. With YaRN enabled as Qwen's model cards say, a prompt of 1,500 tokens got 400 at a context of 512.

**Cause.** The context was `max_position_embeddings`, which those cards leave unchanged and transformers does not enforce.

**Fix.** With YaRN it is at least `factor` times the original length. A sliding window that was as long as the old context now has an effect, and
enters the manifest.

**Cost.** Such a model gets a new ID when it is published again; `up` keeps the old one. `audit verify` accepts the directory for either manifest.

**Test.** `test_yarn_extends_the_context_and_the_reach_of_a_window` and `test_manifest_of_an_earlier_release_keeps_its_id_and_its_weights_still_match` in
`tests/model/test_input_range.py`. The script on real processes passes, with the tokens of transformers.
