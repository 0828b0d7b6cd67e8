"""The bodies of completion requests. A parameter that could change the answer is honoured or refused."""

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
MAX_STOP_TOKEN_COUNT = 256
MAX_NAME_LENGTH = 256
MAX_TOOL_COUNT = 128
MAX_CHOICE_COUNT = 128
MAX_BATCH_OUTPUT_TOKEN_COUNT = 1 << 17
DEFAULT_COMPLETION_MAX_TOKENS = 16
DEFAULT_CHAT_MAX_TOKENS = 2048

# Clients commonly send these parameters with a value that has no effect. That value and null are accepted.
_NEUTRAL_VALUES: dict[str, object] = {
    "best_of": 1,
    "echo": False,
    "suffix": "",
    "frequency_penalty": 0,
    "presence_penalty": 0,
    "logit_bias": {},
    "logprobs": False,
    "top_logprobs": 0,
    "repetition_penalty": 1,
    "min_p": 0,
    "min_tokens": 0,
    "skip_special_tokens": True,
    "modalities": ["text"],
    "reasoning_effort": None,
    "response_format": {"type": "text"},
}

_Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
_StopString = Annotated[str, Meta(max_length=MAX_STOP_STRING_LENGTH)]
_TokenCount = Annotated[int, Meta(ge=1, lt=1 << 31)]


class StreamOptions(Struct, forbid_unknown_fields=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None  # Ignored, as is the next.
    include_obfuscation: bool | None = None


class Parameters(Struct, forbid_unknown_fields=True, kw_only=True):
    """The parameters that both completion routes accept."""

    model: _Name
    max_tokens: _TokenCount | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    seed: int | None = None
    stop: _StopString | Annotated[list[_StopString], Meta(max_length=MAX_STOP_STRING_COUNT)] | None = None
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    stop_token_ids: Annotated[list[int], Meta(max_length=MAX_STOP_TOKEN_COUNT)] | None = None
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICE_COUNT)] | None = None
    # Not structs, because a template prints each tool with the client's keys, in their order.
    tools: Annotated[list[dict[str, Any]], Meta(max_length=MAX_TOOL_COUNT)] | None = None
    tool_choice: str | dict[str, Any] | None = None
    parallel_tool_calls: bool | None = None
    ignore_eos: bool = False
    return_token_ids: bool | None = None
    verification: Literal["sampled", "full"] = "sampled"

    # These cannot change the answer, and are ignored.
    user: _Name | None = None
    metadata: dict[str, Any] | None = None
    store: bool | None = None
    service_tier: str | None = None
    prompt_cache_key: str | None = None
    prompt_cache_retention: str | None = None
    safety_identifier: str | None = None
    prediction: dict[str, Any] | None = None

    # These are accepted only with a value that has no effect.
    best_of: int | None = None
    echo: bool | None = None
    suffix: str | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    logit_bias: dict[str, float] | None = None
    logprobs: bool | int | None = None
    top_logprobs: int | None = None
    response_format: dict[str, Any] | None = None
    repetition_penalty: float | None = None
    top_k: int | None = None
    min_p: float | None = None
    min_tokens: int | None = None
    skip_special_tokens: bool | None = None
    modalities: list[str] | None = None
    reasoning_effort: str | None = None

    def __post_init__(self) -> None:
        for name, neutral_value in _NEUTRAL_VALUES.items():
            value = getattr(self, name)
            # logprobs=0 equals False, but asks for the log probability of each sampled token.
            if value is not None and (value != neutral_value or (neutral_value is False and value is not False)):
                accepted = msgspec.json.encode(neutral_value).decode()
                raise ValueError(f"parameter `{name}` is not supported; omit it or set it to {accepted}")
        if self.top_k not in (None, 0, -1):
            raise ValueError("parameter `top_k` is not supported; omit it or set it to 0")
        if self.tool_choice not in (None, "none", "auto"):
            raise ValueError('`tool_choice` supports only "auto" and "none"')
        for tool in self.tools or ():
            if not (isinstance(tool.get("function"), dict) and isinstance(tool["function"].get("name"), str)):
                raise ValueError("each of `tools` needs a string `function.name`")
        if self.tools and not isinstance(self, ChatParameters):
            raise ValueError("`tools` requires /v1/chat/completions")
        if self.seed is not None and not -(1 << 63) <= self.seed < 1 << 64:
            raise ValueError("`seed` must be a 64-bit integer")

    def get_stop_strings(self) -> list[str]:
        return list(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop)) if self.stop else []

    def get_callable_tool_names(self) -> list[str]:
        return [tool["function"]["name"] for tool in self.tools] if self.tools and self.tool_choice != "none" else []

    def create_sampling(self, sample_index: int = 0) -> Sampling:
        temperature = 1.0 if self.temperature is None else self.temperature
        return Sampling(
            temperature=0.0 if self.top_p == 0 else temperature,  # top_p=0 keeps only the most likely token.
            top_p=self.top_p or 1.0,
            seed=secrets.randbits(64) if self.seed is None else (self.seed + sample_index) % (1 << 64),
        )


class CompletionParameters(Parameters, kw_only=True):
    prompt: str | list[int | str | list[int]]

    def get_prompts(self) -> list[str | list[int]]:
        """Return the text or token IDs of each prompt."""
        if isinstance(self.prompt, str):
            return [self.prompt]
        try:
            if not self.prompt or isinstance(self.prompt[0], int):
                return [msgspec.convert(self.prompt, list[int])]
            if len(self.prompt) * (self.n or 1) > MAX_CHOICE_COUNT:
                raise InvalidInputError(f"the number of prompts times `n` exceeds {MAX_CHOICE_COUNT}")
            return msgspec.convert(self.prompt, list[str | list[int]])
        except msgspec.ValidationError:
            raise InvalidInputError("`prompt` mixes token IDs with whole prompts") from None


class TextPart(Struct, forbid_unknown_fields=True):
    type: Literal["text"]
    text: str


class FunctionCall(Struct):
    name: _Name
    arguments: str


class ToolCall(Struct):
    id: _Name
    function: FunctionCall

    def convert_for_template(self) -> dict[str, Any]:
        """Templates take the arguments as an object."""
        try:
            arguments = msgspec.json.decode(self.function.arguments or "{}")
        except (msgspec.DecodeError, RecursionError):
            raise InvalidInputError(f"`arguments` of the tool call with id={self.id!r} is not JSON") from None
        return {"id": self.id, "type": "function", "function": {"name": self.function.name, "arguments": arguments}}


class ChatMessage(Struct):
    """Other fields are ignored: a client that appends a reply to its history sends its own annotations back."""

    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[TextPart] | None = None
    name: _Name | None = None
    reasoning_content: str | None = None
    tool_calls: list[ToolCall] | None = None
    tool_call_id: _Name | None = None
    audio: None = None
    function_call: None = None

    def __post_init__(self) -> None:
        if self.content is None and self.role != "assistant":
            raise ValueError(f"a message with role={self.role!r} needs `content`")

    def convert_for_template(self) -> dict[str, Any]:
        content = self.content or ""
        message = {
            "role": "system" if self.role == "developer" else self.role,
            "content": content if isinstance(content, str) else "\n".join(part.text for part in content),
            "name": self.name,
            "reasoning_content": self.reasoning_content,
            "tool_calls": [call.convert_for_template() for call in self.tool_calls] if self.tool_calls else None,
            "tool_call_id": self.tool_call_id,
        }
        return {name: value for name, value in message.items() if value is not None}


class ChatParameters(Parameters, kw_only=True):
    messages: Annotated[list[ChatMessage], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
    max_completion_tokens: _TokenCount | None = None
    chat_template_kwargs: dict[str, Any] | None = None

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
