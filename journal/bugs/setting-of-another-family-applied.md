# A setting of another family changed the model

**Found by** a model-run test of model files. `use_sliding_window: false` in a Mistral `config.json` changed 30 of 30 tokens, and
`norm_topk_prob: false` in a Mixtral one 17 of 30. Transformers ignores both there.

**Cause.** One structure read every family's keys.

**Fix.** Each family lists which of the family-specific keys transformers reads for it, and the others are dropped first. That also ends the refusal
of keys that have no effect, such as `attention_bias` for Qwen2. A bias tensor that the family lacks is still refused.

**Cost.** A manifest that was published with such a key keeps its ID and its wrong architecture. Its publisher must publish it again.
`audit verify` of evidence against the old manifest needs a `config.json` that states that architecture.

**Test.** `test_setting_of_another_family_is_ignored` in `tests/model/test_published_settings.py` takes each family's keys from transformers. The
script on real processes passes.
