"""Reads tokenizer_config.json and the files beside it, with the precedence that transformers gives them."""

import json
from collections.abc import Mapping
from typing import Any

from tokenizers import AddedToken, Tokenizer

_STANDARD_TOKEN_NAMES = ("bos_token", "eos_token", "unk_token", "sep_token", "pad_token", "cls_token", "mask_token")
_TOKEN_OPTIONS = ("single_word", "lstrip", "rstrip", "normalized", "special")


def _parse_token(value: str | dict[str, Any], **overrides: bool) -> AddedToken:
    fields: dict[str, Any] = {"content": value} if isinstance(value, str) else value
    options = {name: fields[name] for name in _TOKEN_OPTIONS if name in fields}
    return AddedToken(fields["content"], **options | overrides)


class TokenizerConfig:
    """Malformed files raise an exception of any type."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        config, token_map, added_ids = (
            json.loads(files.get(path, b"{}"))
            for path in ("tokenizer_config.json", "special_tokens_map.json", "added_tokens.json")
        )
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
        source = (
            files["chat_template.jinja"].decode() if "chat_template.jinja" in files else config.get("chat_template")
        )
        entries = [{"name": "default", "template": source}] if isinstance(source, str) else source or []
        self.chat_templates = {entry["name"]: str(entry["template"]) for entry in entries}

    def configure_tokenizer(self, tokenizer: Tokenizer) -> None:
        """Add the tokens that tokenizer.json lacks or declares with other options."""
        existing = tokenizer.get_added_tokens_decoder().values()
        existing_reprs = set(map(repr, existing))
        tokens = [token for token in self._declared_tokens if repr(token) not in existing_reprs]
        texts = {token.content for token in (*existing, *tokens)}
        tokens += [token for token in (*self._legacy_tokens, *self._special_tokens) if token.content not in texts]
        for token in tokens:
            token.special |= token.content in self.template_variables.values()
        tokenizer.add_tokens(tokens)
        tokenizer.encode_special_tokens = self._splits_special_tokens
