# An upgrade changed the ID of a model whose draft has YaRN

**Found by** a model-run test of the clients.

**Cause.** `up` kept the earlier release's architecture of the model, but derived the longer context for its draft.

**Fix.** It also keeps the draft's, if its file is the same and only the context differs.

**Cost.** None.

**Test.** `test_manifest_of_an_earlier_release_keeps_its_id_with_a_yarn_draft_model` in `tests/model/test_input_range.py`.
