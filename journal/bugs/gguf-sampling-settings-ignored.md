# A GGUF file's penalty, suppressed tokens and `tool_use` template were dropped

**Found by** a model-run test of the model formats. `publish` was silent, and requests with tools got 400.

**Cause.** Only the keys under the architecture's name were checked; others were read if known.

**Fix.** Every key under `tokenizer.` and `general.sampling.` is applied, listed as having no effect, or refused by name. `penalty_repeat` and the named templates are applied.

**Cost.** A file with these keys must be published again. One with suppressed tokens, Mirostat, XTC or a window for its penalty is refused.

**Test.** `test_penalty_and_named_templates_are_applied` and `test_unsupported_file_is_refused_by_name` in `tests/model/test_gguf.py`.
