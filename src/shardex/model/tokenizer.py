"""Conversion between text and token IDs, as transformers does it."""

from collections.abc import Mapping, Sequence
from typing import NoReturn

import msgspec
from msgspec import Struct
from tokenizers import Tokenizer, models

from shardex.errors import InvalidInputError
from shardex.model.chat_template import ChatTemplate

TOKENIZER_FILE_PATHS = ("tokenizer.json", "tokenizer_config.json", "special_tokens_map.json", "chat_template.jinja")
_SPECIAL_TOKEN_NAMES = ("bos_token", "eos_token", "unk_token", "pad_token")
_REPLACEMENT_CHARACTER = "\ufffd"
_CONTEXT_TOKEN_COUNT = 4  # Enough for one UTF-8 character in byte tokens.
_MAX_PENDING_TOKEN_COUNT = 64


class _AddedToken(Struct):
    content: str


class _NamedTemplate(Struct):
    name: str
    template: str


class _TokenizerConfig(Struct):
    """The fields used from tokenizer_config.json and special_tokens_map.json."""

    chat_template: str | list[_NamedTemplate] | None = None
    bos_token: str | _AddedToken | None = None
    eos_token: str | _AddedToken | None = None
    unk_token: str | _AddedToken | None = None
    pad_token: str | _AddedToken | None = None


def _load_chat_template(files: Mapping[str, bytes]) -> ChatTemplate | None:
    token_map, config = (
        msgspec.json.decode(files.get(path, b"{}"), type=_TokenizerConfig)
        for path in ("special_tokens_map.json", "tokenizer_config.json")
    )
    source = files["chat_template.jinja"].decode() if "chat_template.jinja" in files else config.chat_template
    if isinstance(source, list):
        source = next((entry.template for entry in source if entry.name == "default"), None)
    if source is None:
        return None
    special_tokens = {
        name: token if isinstance(token, str) else token.content
        for name in _SPECIAL_TOKEN_NAMES
        if (token := getattr(config, name) or getattr(token_map, name))
    }
    return ChatTemplate(source, special_tokens)


def _raise_tokenizer_error(error: BaseException, description: str) -> NoReturn:
    """A publisher's files can make the library raise any type, including a Rust panic, which is not an Exception."""
    if isinstance(error, KeyboardInterrupt | SystemExit):
        raise error
    raise InvalidInputError(f"the model's tokenizer {description}: {str(error)[:500]}") from error


class ModelTokenizer:
    """A model's tokenizer and chat template. The encode methods block, release the GIL and are thread-safe."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        """`files` maps those of TOKENIZER_FILE_PATHS that the model has to their content.

        A model without tokenizer.json takes only token IDs, and every token decodes to the empty string.
        """
        self._has_vocabulary = "tokenizer.json" in files
        try:
            self._tokenizer = (
                Tokenizer.from_buffer(files["tokenizer.json"]) if self._has_vocabulary else Tokenizer(models.BPE())
            )
            self._chat_template = _load_chat_template(files)
        except BaseException as error:
            _raise_tokenizer_error(error, "files are malformed")
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()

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

    def encode_chat(self, messages: Sequence[Mapping[str, str]]) -> list[int]:
        """Return the prompt for the assistant's reply to `messages`, each with a role and content."""
        if self._chat_template is None:
            raise InvalidInputError("the model has no chat template; use /v1/completions")
        return self.encode_text(self._chat_template.render_prompt(messages), add_special_tokens=False)

    def decode_tokens(self, token_ids: list[int]) -> str:
        """Return the text of `token_ids`, without special tokens."""
        try:
            text: str = self._tokenizer.decode(token_ids)
        except BaseException as error:
            _raise_tokenizer_error(error, "cannot decode the output")
        return text


class Detokenizer:
    """Decodes one token at a time, withholding incomplete characters and any prefix of a stop string.

    The text of a token depends on its predecessor (a leading space, the rest of a character), so each step decodes
    the pending tokens after a short context and subtracts the text of the context.
    """

    def __init__(
        self, tokenizer: ModelTokenizer, stop_strings: Sequence[str] = (), context_token_ids: Sequence[int] = ()
    ) -> None:
        """`context_token_ids` is the prompt that the output continues; it is empty for a chat reply."""
        self.is_stopped = False
        self._tokenizer = tokenizer
        self._stop_strings = stop_strings
        self._pending_token_ids: list[int] = []
        self._withheld_text = ""
        # Byte fallback replaces a whole run of byte tokens if it starts inside a character.
        for token_count in range(_CONTEXT_TOKEN_COUNT, 0, -1):
            self._set_context(list(context_token_ids[-token_count:]))
            if self._context_token_ids or not context_token_ids:
                break

    def add_token(self, token_id: int) -> str:
        """Return the text that `token_id` releases. Sets `is_stopped` when a stop string is complete."""
        self._pending_token_ids.append(token_id)
        text = self._decode_pending()
        if text.endswith(_REPLACEMENT_CHARACTER) and len(self._pending_token_ids) < _MAX_PENDING_TOKEN_COUNT:
            return ""
        if text or not self._context_length:  # A first token that is only a space decodes to no text.
            self._set_context(self._pending_token_ids)
        self._pending_token_ids = []
        return self._filter_stop_strings(text) if self._stop_strings else text

    def flush_text(self) -> str:
        """Return the withheld text, after the last token."""
        text = self._filter_stop_strings(self._decode_pending()) if self._pending_token_ids else ""
        return text + self._withheld_text

    def _set_context(self, token_ids: list[int]) -> None:
        text = self._tokenizer.decode_tokens(token_ids)
        is_complete = not text.endswith(_REPLACEMENT_CHARACTER)
        self._context_token_ids, self._context_length = (token_ids, len(text)) if is_complete else ([], 0)

    def _decode_pending(self) -> str:
        return self._tokenizer.decode_tokens(self._context_token_ids + self._pending_token_ids)[self._context_length :]

    def _filter_stop_strings(self, new_text: str) -> str:
        text = self._withheld_text + new_text
        match_indexes = [index for stop in self._stop_strings if (index := text.find(stop)) >= 0]
        if match_indexes:
            self.is_stopped = True
            self._withheld_text = ""
            return text[: min(match_indexes)]
        index = 0
        while index < len(text) and not any(stop.startswith(text[index:]) for stop in self._stop_strings):
            index += 1
        self._withheld_text = text[index:]
        return text[:index]
