"""Conversion between text and token IDs, as transformers does it."""

import codecs
import logging
import sys
from collections.abc import Mapping, Sequence

import msgspec
from tokenizers import Tokenizer, models

from shardex.errors import InvalidInputError
from shardex.model.text.chat_template import list_template_variables, render_template
from shardex.model.text.control_tokens import TEKKEN_USER_TAG, ControlTokenEscaper
from shardex.model.text.reply_format import detect_reply_format
from shardex.model.text.sampling_defaults import SamplingDefaults
from shardex.model.text.tokenizer_config import TEMPLATE_PATH_PREFIX, TokenizerConfig
from shardex.model.text.vocabulary import Vocabulary, extract_token_table, raise_tokenizer_error

TOKENIZER_FILE_PATHS = (
    "generation_config.json",
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
)
logger = logging.getLogger(__name__)
_CHUNK_LENGTH = 1 << 14
_MAX_BOUNDARY_TOKEN_COUNT = 256  # The allowance for the tokens that splitting a text at one index adds.


class _ModelConfig(msgspec.Struct):
    """What a tokenizer needs of config.json."""

    model_type: str | None = None
    tokenizer_class: str | None = None


def is_tokenizer_file(path: str) -> bool:
    return path in ("config.json", *TOKENIZER_FILE_PATHS) or path.startswith(TEMPLATE_PATH_PREFIX)


def select_tokenizer_files(files: Mapping[str, bytes]) -> tuple[tuple[str, bytes], ...]:
    """Return the paths and contents that determine a model's tokenizer, so that models of any size can share it."""
    try:
        config = msgspec.json.decode(files.get("config.json", b"{}").removeprefix(codecs.BOM_UTF8), type=_ModelConfig)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise_tokenizer_error(error, "cannot read config.json")
    selected = {path: content for path, content in files.items() if is_tokenizer_file(path)}
    return tuple((selected | {"config.json": msgspec.json.encode(config)}).items())


class ContextLengthError(InvalidInputError):
    """The prompt and its output do not fit the model's context."""


class ModelTokenizer(Vocabulary):
    """A tokenizer, chat template and sampling defaults. Its work is unbounded; services use `IsolatedTokenizer`."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        """`files` maps the model's paths that pass `is_tokenizer_file` to their content.

        A model without tokenizer.json takes only token IDs, and every token decodes to the empty string.
        """
        has_vocabulary = "tokenizer.json" in files
        try:
            self._tokenizer = (
                Tokenizer.from_buffer(files["tokenizer.json"]) if has_vocabulary else Tokenizer(models.BPE())
            )
            self._config = TokenizerConfig(files, self._tokenizer)
            if has_vocabulary:
                self._config.configure_tokenizer(self._tokenizer)
        except BaseException as error:
            raise_tokenizer_error(error, "files are malformed")
        self.sampling_defaults = SamplingDefaults()
        try:
            self.sampling_defaults = msgspec.json.decode(
                files.get("generation_config.json", b"{}").removeprefix(codecs.BOM_UTF8), type=SamplingDefaults
            )
        except msgspec.ValidationError as error:  # Earlier releases accepted such values, so the model stays servable.
            logger.warning("ignoring the sampling defaults in generation_config.json: %s", error)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise_tokenizer_error(error, "files are malformed")
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        eos_token_id = self._tokenizer.token_to_id(self._config.template_variables.get("eos_token", ""))
        super().__init__(extract_token_table(self._tokenizer, eos_token_id))
        self.reply_format = detect_reply_format("".join(self._config.chat_templates.values()), self.special_texts)
        is_tekken = self._config.is_translated and TEKKEN_USER_TAG in self.special_texts.values()
        self._escaper = ControlTokenEscaper(self.special_texts) if is_tekken else None

    def encode_text(self, text: str, add_special_tokens: bool = True) -> list[int]:
        self.require_vocabulary()
        try:
            (encoding,) = self._tokenizer.encode_batch_fast([text], add_special_tokens=add_special_tokens)
        except BaseException as error:
            raise_tokenizer_error(error, "cannot encode the prompt")
        token_ids: list[int] = encoding.ids
        return token_ids

    def encode_rendered_chat(self, text: str, max_token_count: int = sys.maxsize) -> list[int]:
        """Encode what `render_chat` has returned, after `check_length`."""
        self.check_length(self._escaper.unescape_text(text) if self._escaper else text, max_token_count)
        if self._escaper is None:
            return self.encode_text(text, add_special_tokens=False)
        token_ids, self._tokenizer.encode_special_tokens = [], True
        try:
            for part in self._escaper.split_prompt(text):
                token_ids += [part] if isinstance(part, int) else self.encode_text(part, add_special_tokens=False)
        finally:
            self._tokenizer.encode_special_tokens = False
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
        if self._escaper:
            messages, variables = self._escaper.escape_value(messages), self._escaper.escape_value(variables)
        defaults = {"tools": None, "documents": None, "add_generation_prompt": True}
        text = render_template(
            source, {**self._config.template_variables, **defaults, **variables, "messages": messages}
        )
        if has_tools and "tools" not in list_template_variables(source):
            raise InvalidInputError("the model's chat template does not support `tools`")
        return text

    def check_chat_template(self) -> None:
        """Raise InvalidInputError if the model has a chat template that fails on the simplest conversation."""
        if "default" in self._config.chat_templates:
            self.render_chat([{"role": "user", "content": "Hello"}])

    def encode_chat(self, messages: Sequence[Mapping[str, object]], **variables: object) -> list[int]:
        return self.encode_rendered_chat(self.render_chat(messages, **variables))
