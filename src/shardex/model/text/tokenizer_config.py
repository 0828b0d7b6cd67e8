"""Reads tokenizer_config.json and the files beside it, with the precedence that transformers gives them."""

import json
from collections.abc import Mapping
from typing import Any

from tokenizers import AddedToken, Tokenizer, decoders, normalizers, pre_tokenizers, processors

from shardex.model.text.control_tokens import TEKKEN_SETTINGS

TEMPLATE_DIRECTORY_NAME = "additional_chat_templates"
# A manifest's path is one component, so a file of that directory is published under this prefix.
TEMPLATE_PATH_PREFIX = f"{TEMPLATE_DIRECTORY_NAME}."
_SPACE_MARK = "\u2581"
_LLAMA_TOKENS = {"bos_token": "<s>", "eos_token": "</s>", "unk_token": "<unk>"}
_CLASS_TOKENS = {
    "GPT2Tokenizer": dict.fromkeys(("bos_token", "eos_token", "unk_token"), "<|endoftext|>"),
    "Qwen2Tokenizer": dict.fromkeys(("eos_token", "unk_token", "pad_token"), "<|endoftext|>"),
    "GemmaTokenizer": {f"{name}_token": f"<{name}>" for name in ("bos", "eos", "unk", "pad", "mask")},
}
_STANDARD_TOKEN_NAMES = ("bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token")
_TOKEN_OPTIONS = ("single_word", "lstrip", "rstrip", "normalized", "special")


def get_source_path(manifest_path: str) -> str:
    """Return where transformers expects a manifest's file, within a model's directory."""
    name = manifest_path.removeprefix(TEMPLATE_PATH_PREFIX)
    return f"{TEMPLATE_DIRECTORY_NAME}/{name}" if name != manifest_path else name


def _parse_token(value: str | dict[str, Any], **overrides: bool) -> AddedToken:
    fields: dict[str, Any] = {"content": value} if isinstance(value, str) else value
    options = {name: fields[name] for name in _TOKEN_OPTIONS if name in fields}
    return AddedToken(fields["content"], **options | overrides)


class TokenizerConfig:
    """Malformed files raise an exception of any type."""

    def __init__(self, files: Mapping[str, bytes], tokenizer: Tokenizer) -> None:
        config, token_map, added_ids, model_config = (
            json.loads(files.get(path, b"{}"))
            for path in ("tokenizer_config.json", "special_tokens_map.json", "added_tokens.json", "config.json")
        )
        self.is_translated = config == TEKKEN_SETTINGS
        class_name = _select_class_name(config, model_config)
        steps = (tokenizer.pre_tokenizer, tokenizer.decoder)
        is_byte_level = any(b'"ByteLevel"' in step.__getstate__() for step in steps if step)
        self._is_llama = class_name in ("LlamaTokenizer", "CodeLlamaTokenizer") and not is_byte_level
        self._is_code_llama = class_name == "CodeLlamaTokenizer"
        self._is_legacy = config.get("legacy") and not self._is_code_llama
        self._adds_prefix_space = config.get("add_prefix_space")
        self._is_byte_level_class = class_name in ("GPT2Tokenizer", "Qwen2Tokenizer")
        self._is_qwen = class_name == "Qwen2Tokenizer"
        config = (_LLAMA_TOKENS if self._is_llama else _CLASS_TOKENS.get(class_name, {})) | config
        if "added_tokens_decoder" in config:  # It supersedes the other two files.
            token_map, added_ids = {}, {}
        extra_tokens = config.get("extra_special_tokens") or config.get("additional_special_tokens")
        config |= token_map
        extra_tokens = extra_tokens or config.get("extra_special_tokens") or config.get("additional_special_tokens")
        named_tokens = {name: config.get(name) for name in (*_STANDARD_TOKEN_NAMES, *config) if name.endswith("_token")}
        if isinstance(extra_tokens, dict):
            named_tokens |= extra_tokens
            extra_tokens = config.get("additional_special_tokens")
        self._named_tokens = {
            name: _parse_token(value, special=True)
            for name, value in named_tokens.items()
            if isinstance(value, str | dict)
        }
        self._special_tokens = [
            *self._named_tokens.values(),
            *(_parse_token(value, special=True) for value in extra_tokens or ()),
        ]
        special_texts = {token.content for token in self._special_tokens}
        self._legacy_tokens = [
            AddedToken(text, special=text in special_texts) for text in sorted(added_ids, key=added_ids.get)
        ]
        declared = config.get("added_tokens_decoder", {})
        self._declared_tokens = [_parse_token(declared[token_id]) for token_id in sorted(declared, key=int)]
        self._splits_special_tokens = bool(config.get("split_special_tokens"))
        self.template_variables: dict[str, str] = {name: token.content for name, token in self._named_tokens.items()}
        self.chat_templates = _read_templates(files, config)

    def configure_tokenizer(self, tokenizer: Tokenizer) -> None:
        """Set the spacing, and add the tokens that tokenizer.json lacks or declares with other options."""
        self._configure_spaces(tokenizer)
        if self._is_qwen:
            tokenizer.normalizer = normalizers.NFC()
        existing = tokenizer.get_added_tokens_decoder().values()
        existing_reprs = set(map(repr, existing))
        tokens = [token for token in self._declared_tokens if repr(token) not in existing_reprs]
        texts = {token.content for token in (*existing, *tokens)}
        tokens += [token for token in (*self._legacy_tokens, *self._special_tokens) if token.content not in texts]
        for token in tokens:
            token.special |= token.content in self.template_variables.values()
        tokenizer.add_tokens(tokens)
        if self._is_qwen:  # That class adds its special tokens again, with the default options.
            tokenizer.add_tokens([AddedToken(token.content, special=True) for token in self._special_tokens])
        if self._is_code_llama:  # That class always adds the first token, and no other.
            first_texts = list(filter(None, [self.template_variables.get("bos_token")]))
            special_tokens = [(text, tokenizer.token_to_id(text)) for text in first_texts]
            tokenizer.post_processor = processors.TemplateProcessing([*first_texts, "$A"], None, special_tokens)
        tokenizer.encode_special_tokens = self._splits_special_tokens

    def _configure_spaces(self, tokenizer: Tokenizer) -> None:
        """Apply `legacy` and `add_prefix_space`, which the tokenizer's class prefers to tokenizer.json."""
        if self._is_llama:
            adds_space = self._adds_prefix_space is not False
            scheme = "never" if not adds_space else "always" if self._is_legacy else "first"
            tokenizer.normalizer = None
            tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(_SPACE_MARK, scheme, split=False)
            steps = [decoders.Replace(_SPACE_MARK, " "), decoders.ByteFallback(), decoders.Fuse()]
            tokenizer.decoder = decoders.Sequence(
                [*steps, decoders.Strip(" ", 1)] if adds_space or self._is_code_llama else steps
            )
        elif self._is_byte_level_class and (step := tokenizer.pre_tokenizer):
            parts: Any = step if isinstance(step, pre_tokenizers.Sequence) else [step]
            for each in parts:
                if isinstance(each, pre_tokenizers.ByteLevel):
                    each.add_prefix_space = bool(self._adds_prefix_space)


def _select_class_name(config: dict[str, Any], model_config: dict[str, Any]) -> str:
    """Return the class that AutoTokenizer loads, or "" if it follows tokenizer.json alone."""
    model_type = model_config.get("model_type")
    name = str(config.get("tokenizer_class") or model_config.get("tokenizer_class") or "").removesuffix("Fast")
    if model_type == "qwen2" or (model_type in ("qwen3", "qwen3_moe") and not name):
        return "Qwen2Tokenizer"
    if model_type in ("gemma3", "gemma3_text") and not name:
        return "GemmaTokenizer"
    return "" if model_type in ("mistral", "mixtral", "phi3") else name


def _read_templates(files: Mapping[str, bytes], config: dict[str, Any]) -> dict[str, str]:
    """Return the chat templates by name. Any template file supersedes all those of `config`."""
    templates = {"default": files["chat_template.jinja"].decode()} if "chat_template.jinja" in files else {}
    for path, content in files.items():
        if path.startswith(TEMPLATE_PATH_PREFIX):
            templates[path.removeprefix(TEMPLATE_PATH_PREFIX).removesuffix(".jinja")] = content.decode()
    source = config.get("chat_template")
    entries = [{"name": "default", "template": source}] if isinstance(source, str) else source or []
    return templates or {entry["name"]: str(entry["template"]) for entry in entries}
