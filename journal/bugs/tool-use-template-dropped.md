# `publish` dropped `additional_chat_templates/`

**Found by** a model-run test of model files. With a `tool_use` template saved by transformers, a request with tools got 400. If the default
template contained the word "tools", it got 200 with a prompt that lacked them. `fetch` lost the file too.

**Cause.** Only `chat_template.jinja` was published, and support for tools was tested as a substring.

**Fix.** The directory's files are published as `additional_chat_templates.NAME.jinja`, since a manifest's path is one component, and `fetch`
puts them back. They take the precedence that transformers gives them. A template supports tools only if it reads the variable `tools`.

Two more files differed from transformers. `adapter_config.json` is now refused by name. A Hub model's `model.safetensors` is now preferred to its
index, as it already was in a directory.

**Cost.** A model with such templates must be published again, and then has a new manifest ID. Published manifests do not change.

**Tests.** `test_template_files_match` in `tests/api/test_tokenizer_differential.py`, and
`test_named_templates_are_published_and_return_to_their_directory` in `tests/model/test_published_settings.py`. The script on real processes passes.
