"""Conversion between text and token IDs, as transformers does it."""

import codecs
import logging
import re
from collections.abc import Mapping, Sequence
from typing import Annotated, NoReturn

import msgspec
from llguidance import LLTokenizer
from tokenizers import Tokenizer, decoders, models

from shardex.errors import InvalidInputError
from shardex.model.chat_template import render_template
from shardex.model.tokenizer_config import TokenizerConfig

TOKENIZER_FILE_PATHS = (
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
)
logger = logging.getLogger(__name__)
# Byte-level BPE spells a printable byte as itself, and the others as consecutive characters from U+0100.
_PRINTABLE_BYTES = (*range(0x21, 0x7F), *range(0xA1, 0xAD), *range(0xAE, 0x100))
_BYTES_BY_CHARACTER = {chr(byte): byte for byte in _PRINTABLE_BYTES} | {
    chr(0x100 + index): byte for index, byte in enumerate(sorted(set(range(0x100)).difference(_PRINTABLE_BYTES)))
}
_MAX_CACHED_TEXT_COUNT = 4096
_CHUNK_LENGTH = 1 << 14
_MAX_BOUNDARY_TOKEN_COUNT = 256  # The allowance for the tokens that splitting a text at one index adds.


class SamplingDefaults(msgspec.Struct, frozen=True):
    """The settings of generation_config.json that replace an omitted parameter, as in vLLM."""

    temperature: Annotated[float, msgspec.Meta(ge=0, le=100)] | None = None
    top_p: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    top_k: Annotated[int, msgspec.Meta(ge=-1, lt=1 << 31)] | None = None
    min_p: Annotated[float, msgspec.Meta(ge=0, le=1)] | None = None
    repetition_penalty: Annotated[float, msgspec.Meta(ge=0.01, le=100)] | None = None
    max_new_tokens: Annotated[int, msgspec.Meta(ge=1)] | None = None


class ContextLengthError(InvalidInputError):
    """The prompt and its output do not fit the model's context."""


def _raise_tokenizer_error(error: BaseException, description: str) -> NoReturn:
    """A publisher's files can make the library raise any type, including a Rust panic, which is not an Exception."""
    if isinstance(error, KeyboardInterrupt | SystemExit):
        raise error
    raise InvalidInputError(f"the model's tokenizer {description}: {str(error)[:500]}") from error


class ModelTokenizer:
    """A tokenizer, chat template and sampling defaults. Encoding blocks, releases the GIL and is thread-safe."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        """`files` maps those of TOKENIZER_FILE_PATHS that the model has to their content.

        A model without tokenizer.json takes only token IDs, and every token decodes to the empty string.
        """
        self._has_vocabulary = "tokenizer.json" in files
        try:
            self._tokenizer = (
                Tokenizer.from_buffer(files["tokenizer.json"]) if self._has_vocabulary else Tokenizer(models.BPE())
            )
            self._config = TokenizerConfig(files)
            if self._has_vocabulary:
                self._config.configure_tokenizer(self._tokenizer)
        except BaseException as error:
            _raise_tokenizer_error(error, "files are malformed")
        self.sampling_defaults = SamplingDefaults()
        try:
            self.sampling_defaults = msgspec.json.decode(
                files.get("generation_config.json", b"{}").removeprefix(codecs.BOM_UTF8), type=SamplingDefaults
            )
        except msgspec.ValidationError as error:  # Earlier releases accepted such values, so the model stays servable.
            logger.warning("ignoring the sampling defaults in generation_config.json: %s", error)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            _raise_tokenizer_error(error, "files are malformed")
        self._grammar_tokenizers: dict[tuple[int, tuple[int, ...]], LLTokenizer] = {}
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        added_tokens = self._tokenizer.get_added_tokens_decoder()
        self._added_ids = set(added_tokens)
        self._is_byte_level = "ByteLevel" in repr(self._tokenizer.decoder)
        # Whether the text of a sequence is that of its tokens' concatenated bytes.
        self.is_concatenative = isinstance(self._tokenizer.decoder, decoders.ByteLevel)
        self._token_texts: dict[int, str] = {}
        self.special_texts: dict[int, str] = {
            token_id: token.content for token_id, token in added_tokens.items() if token.special
        }
        self.eos_token_id: int | None = self._tokenizer.token_to_id(
            self._config.template_variables.get("eos_token", "")
        )

    def require_vocabulary(self) -> None:
        if not self._has_vocabulary:
            raise InvalidInputError("the model has no tokenizer.json, so it takes token IDs and no text")

    def encode_text(self, text: str, add_special_tokens: bool = True) -> list[int]:
        self.require_vocabulary()
        try:
            (encoding,) = self._tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
        except BaseException as error:
            _raise_tokenizer_error(error, "cannot encode the prompt")
        token_ids: list[int] = encoding.ids
        return token_ids

    def check_length(self, text: str, max_token_count: int) -> None:
        """Refuse a `text` far beyond `max_token_count`, at a cost proportional to that limit."""
        token_count = 0
        for end_index in range(_CHUNK_LENGTH, len(text), _CHUNK_LENGTH):
            token_count += (
                len(self.encode_text(text[end_index - _CHUNK_LENGTH : end_index])) - _MAX_BOUNDARY_TOKEN_COUNT
            )
            if token_count > max_token_count:
                raise ContextLengthError(
                    f"the prompt's tokens exceed the model's context length, {max_token_count} tokens"
                )

    def render_chat(self, messages: Sequence[Mapping[str, object]], /, **variables: object) -> str:
        """Return the prompt for the reply to `messages`. `variables`, such as `tools`, are passed to the template."""
        templates, has_tools = self._config.chat_templates, bool(variables.get("tools"))
        source = templates.get("tool_use" if has_tools and "tool_use" in templates else "default")
        if source is None:
            raise InvalidInputError("the model has no chat template; use /v1/completions")
        if has_tools and "tools" not in source:
            raise InvalidInputError("the model's chat template does not support `tools`")
        defaults = {"tools": None, "documents": None, "add_generation_prompt": True}
        return render_template(
            source, {**self._config.template_variables, **defaults, **variables, "messages": messages}
        )

    def check_chat_template(self) -> None:
        """Raise InvalidInputError if the model has a chat template that fails on the simplest conversation."""
        if "default" in self._config.chat_templates:
            self.render_chat([{"role": "user", "content": "Hello"}])

    def encode_chat(self, messages: Sequence[Mapping[str, object]], **variables: object) -> list[int]:
        return self.encode_text(self.render_chat(messages, **variables), add_special_tokens=False)

    def get_grammar_tokenizer(self, vocabulary_size: int, eos_token_ids: tuple[int, ...]) -> LLTokenizer:
        """Return the vocabulary as llguidance indexes it. The first call blocks for up to a second."""
        self.require_vocabulary()
        if (key := (vocabulary_size, eos_token_ids)) not in self._grammar_tokenizers:
            stop_ids = sorted(token_id for token_id in {*eos_token_ids, self.eos_token_id} if token_id is not None)
            if not stop_ids:
                raise InvalidInputError("the model has no end-of-sequence token, so its output cannot be constrained")
            try:
                self._grammar_tokenizers[key] = LLTokenizer(self._tokenizer.to_str(), vocabulary_size, stop_ids)
            except BaseException as error:
                _raise_tokenizer_error(error, "does not support constrained decoding")
        return self._grammar_tokenizers[key]

    def get_token_bytes(self, token_id: int) -> bytes:
        """Return the bytes that a token adds in the middle of a text, or its ID if it has no text."""
        if (token := self._tokenizer.id_to_token(token_id)) is None:
            return b"token_id:%d" % token_id
        if token_id in self._added_ids:
            return str(token).encode()
        if self._is_byte_level and set(token) <= _BYTES_BY_CHARACTER.keys():
            return bytes(map(_BYTES_BY_CHARACTER.__getitem__, token))
        if re.fullmatch(r"<0x[0-9A-F]{2}>", token):
            return bytes.fromhex(token[3:5])
        return str(token).replace("\u2581", " ").encode()

    def decode_token(self, token_id: int) -> str:
        """Like `decode_tokens`, but cached."""
        if (text := self._token_texts.get(token_id)) is None:
            if len(self._token_texts) >= _MAX_CACHED_TEXT_COUNT:
                self._token_texts.clear()
            text = self._token_texts[token_id] = self.decode_tokens([token_id])
        return text

    def decode_tokens(self, token_ids: list[int]) -> str:
        """Return the text of `token_ids`, without special tokens."""
        try:
            text: str = self._tokenizer.decode(token_ids)
        except BaseException as error:
            _raise_tokenizer_error(error, "cannot decode the output")
        return text
