"""Translates a request of Anthropic's Messages API into chat parameters."""

import bisect
from typing import Annotated, Any, Literal

import msgspec
from msgspec import Meta, Struct

from shardex.gateway.frontend.errors import ThreadUnsupportedError
from shardex.gateway.frontend.parameters import ChatParameters, StopStrings, convert_body, parse_body
from shardex.model.text.chat_prompt import ReasoningEffort

_BUDGET_EFFORTS = ("low", "medium", "high")
_BUDGET_THRESHOLDS = (4096, 16384)  # The `budget_tokens` from which the next of `_BUDGET_EFFORTS` applies.
_TOOL_CHOICES = {"auto": "auto", "any": "required", "none": "none"}


class MessagesParameters(ChatParameters):
    pass


class _Text(Struct, tag="text"):
    """Other fields, such as `cache_control`, are annotations, in the other blocks too."""

    text: str


class _Thinking(Struct, tag="thinking"):
    thinking: str


class _RedactedThinking(Struct, tag="redacted_thinking"):
    """Only the provider that wrote it can read it."""


class _ToolUse(Struct, tag="tool_use"):
    id: str
    name: str
    input: dict[str, Any]
    toolset_name: None = None


class _ToolResult(Struct, tag="tool_result"):
    tool_use_id: str
    content: str | list[_Text] | None = None
    is_error: bool | None = None
    status: Literal["completed", "failed"] | None = None
    toolset_name: None = None


class _Message(Struct):
    role: Literal["system", "user", "assistant"]
    content: str | list[_Text | _Thinking | _RedactedThinking | _ToolUse | _ToolResult]
    clear_at: Literal["never"] | None = None
    output_config: Annotated[dict[str, Any], Meta(max_length=0)] | None = None

    def __post_init__(self) -> None:
        other_types = _ToolResult if self.role == "assistant" else _Thinking | _RedactedThinking | _ToolUse
        for block in self.content if isinstance(self.content, list) else ():
            if isinstance(block, other_types):
                raise ValueError(
                    f"a message with role={self.role!r} has a block of type={block.__struct_config__.tag!r}"
                )


class _Tool(Struct, forbid_unknown_fields=True):
    name: str
    input_schema: dict[str, Any]
    type: Literal["custom"] | None = None
    description: str | None = None
    strict: bool | None = None
    cache_control: Any = None  # Ignored, as are the next two.
    defer_loading: Any = None
    eager_input_streaming: Any = None


class _ToolChoice(Struct, forbid_unknown_fields=True):
    type: Literal["auto", "any", "tool", "none"]
    name: str = ""
    disable_parallel_tool_use: bool | None = None


class _ThinkingOptions(Struct, forbid_unknown_fields=True):
    type: Literal["enabled", "adaptive", "disabled"]
    budget_tokens: int | None = None
    display: Any = None  # Ignored: the response has the whole reasoning.


class _Format(Struct, forbid_unknown_fields=True):
    type: Literal["json_schema"]
    schema: dict[str, Any]


class _OutputOptions(Struct, forbid_unknown_fields=True):
    effort: ReasoningEffort | None = None
    format: _Format | None = None


class _ContextEdit(Struct, forbid_unknown_fields=True):
    """The only edit that changes nothing."""

    type: Literal["clear_thinking_20251015"]
    keep: Literal["all"]


class _ContextOptions(Struct, forbid_unknown_fields=True):
    edits: list[_ContextEdit] = []


class _CountRequest(Struct, forbid_unknown_fields=True, kw_only=True):
    model: str
    messages: Annotated[list[_Message], Meta(min_length=1)]
    max_tokens: Annotated[int, Meta(ge=1)] | None = None
    system: str | list[_Text] | None = None
    tools: list[_Tool] | None = None
    tool_choice: _ToolChoice | None = None
    thinking: _ThinkingOptions | None = None
    output_config: _OutputOptions | None = None
    context_management: _ContextOptions | None = None
    stop_sequences: StopStrings | None = None
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    stream: bool | None = None
    thread: Any = None
    verification: str = "sampled"
    chat_template_kwargs: dict[str, Any] | None = None

    # These cannot change the answer, and are ignored.
    cache_control: Any = None
    diagnostics: Any = None
    metadata: Any = None
    service_tier: Any = None
    speed: Any = None


class _Request(_CountRequest, kw_only=True):
    max_tokens: Annotated[int, Meta(ge=1)]

    def __post_init__(self) -> None:
        if self.messages[-1].role == "assistant":
            raise ValueError(
                "the last of `messages` has role='assistant'; continuing a prefilled reply is not supported"
            )


def parse_messages_request(body: bytes) -> MessagesParameters:
    return _translate_request(parse_body(body, _Request))


def parse_count_request(body: bytes) -> MessagesParameters:
    return _translate_request(parse_body(body, _CountRequest))


def _translate_request(request: _CountRequest) -> MessagesParameters:
    if request.thread:
        raise ThreadUnsupportedError("`thread` is not supported, because no state is stored; send all `messages`")
    system = [{"role": "system", "content": _join_texts(request.system)}] if request.system else []
    shared_names = ("model", "max_tokens", "temperature", "top_p", "top_k", "stream", "verification")
    fields = {
        **{name: getattr(request, name) for name in shared_names},
        "messages": [*system, *(each for message in request.messages for each in _translate_message(message))],
        "tools": list(map(_translate_tool, request.tools or ())),
        "stop": request.stop_sequences,
        "reasoning_effort": _select_effort(request),
        "chat_template_kwargs": request.chat_template_kwargs,
    }
    if choice := request.tool_choice:
        fields["tool_choice"] = _TOOL_CHOICES.get(choice.type, {"function": {"name": choice.name}})
        fields["parallel_tool_calls"] = not choice.disable_parallel_tool_use
    if request.output_config and (output_format := request.output_config.format):
        fields["response_format"] = {"type": "json_schema", "json_schema": {"schema": output_format.schema}}
    return convert_body(fields, MessagesParameters)


def _select_effort(request: _CountRequest) -> str | None:
    thinking, effort = request.thinking, request.output_config.effort if request.output_config else None
    if thinking is None:
        return effort
    if thinking.type == "disabled":
        return "none"
    if thinking.budget_tokens is None:
        return effort or "medium"
    return effort or _BUDGET_EFFORTS[bisect.bisect(_BUDGET_THRESHOLDS, thinking.budget_tokens)]


def _translate_tool(tool: _Tool) -> dict[str, Any]:
    function = {"name": tool.name, "description": tool.description or "", "parameters": tool.input_schema}
    return {"type": "function", "function": {**function, "strict": True} if tool.strict else function}


def _join_texts(content: str | list[_Text]) -> str:
    return content if isinstance(content, str) else "\n".join(block.text for block in content)


def _translate_message(message: _Message) -> list[dict[str, Any]]:
    """Each tool result is a message of its own, and precedes the user's text."""
    blocks = [_Text(message.content)] if isinstance(message.content, str) else message.content
    texts = [block for block in blocks if isinstance(block, _Text)]
    results = [
        {
            "role": "tool",
            "tool_call_id": block.tool_use_id,
            "content": ("Error: " if block.is_error or block.status == "failed" else "")
            + _join_texts(block.content or ""),
        }
        for block in blocks
        if isinstance(block, _ToolResult)
    ]
    calls = [
        {"id": block.id, "function": {"name": block.name, "arguments": msgspec.json.encode(block.input).decode()}}
        for block in blocks
        if isinstance(block, _ToolUse)
    ]
    reasoning = "".join(block.thinking for block in blocks if isinstance(block, _Thinking)) or None
    rest = {"role": message.role, "content": _join_texts(texts), "reasoning_content": reasoning, "tool_calls": calls}
    return results if results and not texts else [*results, rest]
