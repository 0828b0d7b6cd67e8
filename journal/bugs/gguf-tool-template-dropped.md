# A GGUF file's `tool_use` template was dropped

It shares its finder, cause, fix and test with [gguf-sampling-settings-ignored](gguf-sampling-settings-ignored.md).
