"""The bodies of completion requests. A parameter is honoured or refused, never ignored."""

import secrets
from typing import Annotated, Any, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from shardex.errors import InvalidInputError
from shardex.model.job import Sampling

MAX_BODY_SIZE_BYTES = 1 << 20
MAX_MESSAGE_COUNT = 1024
MAX_STOP_STRING_COUNT = 4
MAX_STOP_STRING_LENGTH = 256
MAX_NAME_LENGTH = 256
DEFAULT_COMPLETION_MAX_TOKENS = 16
DEFAULT_CHAT_MAX_TOKENS = 2048

# Clients commonly send these parameters with a value that has no effect. That value and null are accepted.
_NEUTRAL_VALUES: dict[str, object] = {
    "n": 1,
    "best_of": 1,
    "echo": False,
    "suffix": "",
    "frequency_penalty": 0,
    "presence_penalty": 0,
    "logit_bias": {},
    "logprobs": False,
    "top_logprobs": 0,
    "tools": [],
    "tool_choice": "none",
    "response_format": {"type": "text"},
    "store": False,
}

_Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
_StopString = Annotated[str, Meta(min_length=1, max_length=MAX_STOP_STRING_LENGTH)]
_TokenCount = Annotated[int, Meta(ge=1, lt=1 << 31)]


class StreamOptions(Struct, forbid_unknown_fields=True):
    include_usage: bool | None = None


class Parameters(Struct, forbid_unknown_fields=True, kw_only=True):
    """The parameters that both completion routes accept."""

    model: _Name
    max_tokens: _TokenCount | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Annotated[float, Meta(gt=0, le=1)] | None = None
    seed: int | None = None
    stop: _StopString | Annotated[list[_StopString], Meta(max_length=MAX_STOP_STRING_COUNT)] | None = None
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    user: _Name | None = None  # The caller's label for its end user, which by definition does not affect the output.
    ignore_eos: bool = False
    return_token_ids: bool | None = None
    verification: Literal["sampled", "full"] = "sampled"

    n: int | None = None
    best_of: int | None = None
    echo: bool | None = None
    suffix: str | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    logit_bias: dict[str, float] | None = None
    logprobs: bool | int | None = None
    top_logprobs: int | None = None
    tools: list[Any] | None = None
    tool_choice: str | dict[str, Any] | None = None
    response_format: dict[str, Any] | None = None
    store: bool | None = None

    def __post_init__(self) -> None:
        for name, neutral_value in _NEUTRAL_VALUES.items():
            value = getattr(self, name)
            # logprobs=0 equals False, but asks for the log probability of each sampled token.
            if value is not None and (value != neutral_value or (neutral_value is False and value is not False)):
                accepted = msgspec.json.encode(neutral_value).decode()
                raise ValueError(f"parameter `{name}` is not supported; omit it or set it to {accepted}")
        if self.stream_options is not None and not self.stream:
            raise ValueError("`stream_options` requires `stream` to be true")
        if self.seed is not None and not -(1 << 63) <= self.seed < 1 << 64:
            raise ValueError("`seed` must be a 64-bit integer")

    def get_stop_strings(self) -> list[str]:
        return [self.stop] if isinstance(self.stop, str) else self.stop or []

    def create_sampling(self) -> Sampling:
        return Sampling(
            temperature=1.0 if self.temperature is None else self.temperature,
            top_p=self.top_p or 1.0,
            seed=secrets.randbits(64) if self.seed is None else self.seed % (1 << 64),
        )


class CompletionParameters(Parameters, kw_only=True):
    prompt: str | list[int | str | list[int]]

    def get_prompt(self) -> str | list[int]:
        """Return the text or token IDs. A batch is accepted only if it holds one prompt."""
        if isinstance(self.prompt, str):
            return self.prompt
        if len(self.prompt) == 1 and not isinstance(self.prompt[0], int):
            return self.prompt[0]
        try:
            return msgspec.convert(self.prompt, list[int])
        except msgspec.ValidationError:
            raise InvalidInputError("`prompt` holds several prompts; send one per request") from None


class TextPart(Struct, forbid_unknown_fields=True):
    type: Literal["text"]
    text: str


class ChatMessage(Struct, forbid_unknown_fields=True):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[TextPart]
    name: _Name | None = None
    # A client that appends a reply to its history sends these fields back as null.
    refusal: None = None
    annotations: None = None
    audio: None = None
    function_call: None = None
    tool_calls: None = None

    def convert_for_template(self) -> dict[str, str]:
        content = self.content if isinstance(self.content, str) else "\n".join(part.text for part in self.content)
        message = {"role": "system" if self.role == "developer" else self.role, "content": content}
        return message if self.name is None else {**message, "name": self.name}


class ChatParameters(Parameters, kw_only=True):
    messages: Annotated[list[ChatMessage], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
    max_completion_tokens: _TokenCount | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        if self.max_completion_tokens is not None:
            if self.max_tokens not in (None, self.max_completion_tokens):
                raise ValueError("`max_tokens` and `max_completion_tokens` differ; send only one")
            self.max_tokens = self.max_completion_tokens


BodyT = TypeVar("BodyT")


def parse_body(body: bytes, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {str(error)[:500]}") from None
