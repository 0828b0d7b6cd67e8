"""Translates a GGUF vocabulary into the tokenizer files of a Hugging Face directory."""

import re
from typing import Any, NamedTuple

import msgspec
from gguf import TokenType
from tokenizers import AddedToken, Tokenizer, models, normalizers

from shardex.errors import InvalidInputError
from shardex.model.checkpoints.byte_level_tokenizer import create_byte_level_tokenizer
from shardex.model.checkpoints.gguf_input.settings import ORIGINAL_ADVICE
from shardex.model.text.tokenizer_config import TEMPLATE_DIRECTORY_NAME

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
# Most files name at most three tokens that end a reply. Like llama.cpp, recognize the others by their text.
_END_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<|im_end|>", "<|eot_id|>", "<|eom_id|>", "<|return|>", "<|call|>")
_SAMPLING_NAMES = {
    "temp": "temperature",
    "top_k": "top_k",
    "top_p": "top_p",
    "min_p": "min_p",
    "penalty_repeat": "repetition_penalty",
}
_TEMPLATE_KEY_PATTERN = re.compile(r"tokenizer\.chat_template(?:\.(\w+))?", re.ASCII)
_APPLIED_KEY_PATTERN = re.compile(
    r"tokenizer\.ggml\.(model|pre|tokens|token_type|merges|(bos|eos|eot|eom)_token_id|eos_token_ids|add_(bos|eos)_token)"
    rf"|general\.sampling\.({'|'.join(_SAMPLING_NAMES)})|{_TEMPLATE_KEY_PATTERN.pattern}",
    re.ASCII,
)
# These describe other kinds of vocabulary or of request, repeat another key, or tune a sampler that must be off.
_IGNORED_KEY_PATTERN = re.compile(
    r"tokenizer\.ggml\.(scores|token_type_count|add_(sep|unknown|sep[ae]rator|padding|mask|cls)_token"
    r"|(unknown|sep[ae]rator|padding|mask|cls|prefix|suffix|middle|fim_(pre|suf|mid|pad|rep|sep))_token_id)"
    r"|tokenizer\.(chat_templates|huggingface\.json)|general\.sampling\.(xtc_threshold|mirostat_tau|mirostat_eta)"
)
_NEUTRAL_VALUES: dict[str, object] = {
    "general.sampling.mirostat": 0,
    "general.sampling.penalty_last_n": -1,  # The penalty covers the whole context.
    "general.sampling.xtc_probability": 0,
    "tokenizer.ggml.add_space_prefix": False,
    "tokenizer.ggml.remove_extra_whitespaces": False,
    "tokenizer.ggml.suppress_tokens": [],
}
# Like llama.cpp, it starts the prompt with exactly one BOS token. Its whitespace control leaves the template's alone.
_BOS_TEMPLATE_PARTS = (
    "{% set rendered_prompt %}\n",
    "{%+ endset %}{{ bos_token ~ rendered_prompt.removeprefix(bos_token) }}",
)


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
    _check_keys(metadata)
    tokens, tokenizer = values["tokens"], _create_tokenizer(values, scheme)
    config = {"tokenizer_class": "PreTrainedTokenizerFast"}
    config |= {f"{name}_token": tokens[values[key]] for name in ("bos", "eos") if (key := f"{name}_token_id") in values}
    end_ids = {values.get(f"{name}_token_id") for name in ("eos", "eot", "eom")}
    end_ids.update(values.get("eos_token_ids", ()))  # Ollama's converter writes it.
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
    for key, template in metadata.items():
        if (match := _TEMPLATE_KEY_PATTERN.fullmatch(key)) and template:
            path = f"{TEMPLATE_DIRECTORY_NAME}/{match[1]}.jinja" if match[1] else "chat_template.jinja"
            files[path] = (_add_bos_token(template) if _adds_bos(values, scheme) else template).encode()
    return files


def _check_keys(metadata: dict[str, Any]) -> None:
    for key, value in metadata.items():
        is_known = _APPLIED_KEY_PATTERN.fullmatch(key) or _IGNORED_KEY_PATTERN.fullmatch(key)
        if key.startswith(("tokenizer.", "general.sampling.")) and not is_known and value != _NEUTRAL_VALUES.get(key):
            raise InvalidInputError(f"{key:.200}={value!r:.200} is not supported; {ORIGINAL_ADVICE}")


def _adds_bos(values: dict[str, Any], scheme: _Scheme) -> bool:
    return bool(values.get("add_bos_token", scheme.adds_bos))


def _add_bos_token(template: str) -> str:
    """A chat's prompt has only what its template writes, and some converters remove the BOS token from that."""
    if re.match(r"\{\{-? *bos_token *-?\}\}", template):
        return template
    return re.sub(r"(\r\n|\r|\n)\Z", "", template).join(_BOS_TEMPLATE_PARTS)  # Jinja drops a last newline.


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
        [values["bos_token_id"]] if _adds_bos(values, scheme) else [],
        [values["eos_token_id"]] if values.get("add_eos_token") else [],
    )
    if scheme.is_nfc:
        tokenizer.normalizer = normalizers.NFC()
    return tokenizer
