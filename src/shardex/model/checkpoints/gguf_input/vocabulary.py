"""Translates a GGUF vocabulary into the tokenizer files of a Hugging Face directory."""

from typing import Any, NamedTuple

import msgspec
from gguf import TokenType
from tokenizers import AddedToken, Tokenizer, models, normalizers

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.byte_level_tokenizer import create_byte_level_tokenizer
from shardex.model.checkpoints.gguf_input.settings import ORIGINAL_ADVICE

_SUFFIXES = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)"
_PREFIX = r"[^\r\n\p{L}\p{N}]?"
_UPPER, _LOWER = r"[\p{Lu}\p{Lt}\p{Lm}\p{Lo}\p{M}]", r"[\p{Ll}\p{Lm}\p{Lo}\p{M}]"
_SPACES = r"\s*[\r\n]+|\s+(?!\S)|\s+"
_GPT2_PATTERN = r"'s|'t|'re|'ve|'m|'ll|'d| ?\p{L}+| ?\p{N}+| ?[^\s\p{L}\p{N}]+|\s+(?!\S)|\s+"


def _create_pattern(digits: str, letters: str = r"\p{L}") -> str:
    return rf"{_SUFFIXES}|{_PREFIX}[{letters}]+|{digits}| ?[^\s{letters}\p{{N}}]+[\r\n]*|{_SPACES}"


def _create_cased_pattern(digits: str, suffix: str) -> str:
    words = f"{_PREFIX}{_UPPER}*{_LOWER}+{suffix}|{_PREFIX}{_UPPER}+{_LOWER}*{suffix}"
    return rf"{words}|{digits}| ?[^\s\p{{L}}\p{{N}}]+[\r\n/]*|{_SPACES}"


class _Scheme(NamedTuple):
    """The parts of the original tokenizer.json that GGUF replaces with a name."""

    patterns: tuple[str, ...]
    ignores_merges: bool = False  # For a piece that is a token itself.
    adds_bos: bool = False  # Unless the metadata says.
    is_nfc: bool = False


_QWEN_SCHEME = _Scheme((_create_pattern(r"\p{N}"),), is_nfc=True)
_SCHEMES = {
    "gpt-2": _Scheme((_GPT2_PATTERN,)),
    "smollm": _Scheme((r"\p{N}", _GPT2_PATTERN)),
    "qwen2": _QWEN_SCHEME,
    "deepseek-r1-qwen": _QWEN_SCHEME,
    "qwen35": _Scheme((_create_pattern(r"\p{N}", r"\p{L}\p{M}"),), is_nfc=True),
    "llama-bpe": _Scheme((_create_pattern(r"\p{N}{1,3}"),), ignores_merges=True, adds_bos=True),
    "glm4": _Scheme((_create_pattern(r"\p{N}{1,3}"),), ignores_merges=True),
    "tekken": _Scheme((_create_cased_pattern(r"\p{N}", ""),), ignores_merges=True, adds_bos=True),
    "gpt-4o": _Scheme((_create_cased_pattern(r"\p{N}{1,3}", f"{_SUFFIXES}?"),), ignores_merges=True),
}
# GGUF names at most three tokens that end a reply. Like llama.cpp, recognize the others by their text.
_END_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|return|>", "<|call|>")
_SAMPLING_NAMES = {"temp": "temperature", "top_k": "top_k", "top_p": "top_p", "min_p": "min_p"}


def create_tokenizer_files(metadata: dict[str, Any]) -> dict[str, bytes]:
    """Return the files by name. Malformed metadata raises an exception of any type."""
    prefix = "tokenizer.ggml."
    values = {key.removeprefix(prefix): value for key, value in metadata.items() if key.startswith(prefix)}
    kind, scheme = values.get("model", "none"), _SCHEMES.get(values.get("pre", ""))
    if kind in ("none", "no_vocab"):
        return {}
    if kind != "gpt2" or scheme is None:
        raise InvalidInputError(
            f"{prefix}model={kind!r:.50} with pre={values.get('pre')!r:.50} is not supported, only 'gpt2' with "
            f"{', '.join(_SCHEMES)}; {ORIGINAL_ADVICE}"
        )
    tokens, tokenizer = values["tokens"], _create_tokenizer(values, scheme)
    config = {"tokenizer_class": "PreTrainedTokenizerFast"}
    config |= {f"{name}_token": tokens[values[key]] for name in ("bos", "eos") if (key := f"{name}_token_id") in values}
    end_ids = {values.get(f"{name}_token_id") for name in ("eos", "eot", "eom")}
    end_ids |= {index for index, token in tokenizer.get_added_tokens_decoder().items() if token.content in _END_TOKENS}
    generation: dict[str, Any] = {"eos_token_id": sorted(end_ids - {None})}
    for name, setting in _SAMPLING_NAMES.items():
        if (value := metadata.get(f"general.sampling.{name}")) is not None:
            generation |= {"do_sample": True, setting: value}
    files = {
        "tokenizer.json": tokenizer.to_str().encode(),
        "tokenizer_config.json": msgspec.json.encode(config),
        "generation_config.json": msgspec.json.encode(generation),
    }
    if template := metadata.get("tokenizer.chat_template"):
        files["chat_template.jinja"] = template.encode()
    return files


def _create_tokenizer(values: dict[str, Any], scheme: _Scheme) -> Tokenizer:
    tokens, kinds = values["tokens"], values["token_type"]
    # Unused tokens only pad the vocabulary to the size of the embedding.
    used_count = max(index for index, kind in enumerate(kinds) if kind != TokenType.UNUSED) + 1
    vocabulary = {token: index for index, token in enumerate(tokens[:used_count])}
    merges = [tuple(merge.split(" ")) for merge in values["merges"]]
    added_tokens = [
        AddedToken(token, special=kind == TokenType.CONTROL, normalized=False)
        for token, kind in zip(tokens, kinds, strict=True)
        if kind in (TokenType.CONTROL, TokenType.USER_DEFINED)
    ]
    tokenizer = create_byte_level_tokenizer(
        models.BPE(vocabulary, merges, ignore_merges=scheme.ignores_merges),
        scheme.patterns,
        added_tokens,
        [values["bos_token_id"]] if values.get("add_bos_token", scheme.adds_bos) else [],
        [values["eos_token_id"]] if values.get("add_eos_token") else [],
    )
    if scheme.is_nfc:
        tokenizer.normalizer = normalizers.NFC()
    return tokenizer
