"""Conversion between text and token IDs, as transformers does it."""

from collections.abc import Mapping, Sequence
from typing import NoReturn

from tokenizers import Tokenizer, models

from shardex.errors import InvalidInputError
from shardex.model.chat_template import render_template
from shardex.model.tokenizer_config import TokenizerConfig

TOKENIZER_FILE_PATHS = (
    "tokenizer.json",
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
)
_CHUNK_LENGTH = 1 << 14
_MAX_BOUNDARY_TOKEN_COUNT = 256  # The allowance for the tokens that splitting a text at one index adds.


class ContextLengthError(InvalidInputError):
    """The prompt and its output do not fit the model's context."""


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
            self._config = TokenizerConfig(files)
            if self._has_vocabulary:
                self._config.configure_tokenizer(self._tokenizer)
        except BaseException as error:
            _raise_tokenizer_error(error, "files are malformed")
        self._tokenizer.no_truncation()
        self._tokenizer.no_padding()
        added_tokens = self._tokenizer.get_added_tokens_decoder()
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

    def decode_tokens(self, token_ids: list[int]) -> str:
        """Return the text of `token_ids`, without special tokens."""
        try:
            text: str = self._tokenizer.decode(token_ids)
        except BaseException as error:
            _raise_tokenizer_error(error, "cannot decode the output")
        return text
