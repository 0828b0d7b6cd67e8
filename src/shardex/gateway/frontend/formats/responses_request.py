"""Translates a request of OpenAI's Responses API into chat parameters. No response is stored."""

from typing import Annotated, Any, ClassVar, Literal

import msgspec
from msgspec import Meta, Struct

from shardex.errors import InvalidInputError
from shardex.gateway.frontend.parameters import (
    MAX_NAME_LENGTH,
    MAX_TOOL_COUNT,
    ChatParameters,
    convert_body,
    parse_body,
)
from shardex.model.text.chat_prompt import ReasoningEffort
from shardex.model.text.chat_template import MAX_RENDERED_LENGTH

_NAMESPACE_SEPARATOR = "__"
_ECHOED_DEFAULTS: dict[str, object] = {
    "instructions": None,
    "max_output_tokens": None,
    "metadata": {},
    "parallel_tool_calls": True,
    "reasoning": None,
    "temperature": None,
    "text": {"format": {"type": "text"}},
    "tool_choice": "auto",
    "tools": [],
    "top_p": None,
}


class ResponsesParameters(ChatParameters, kw_only=True):
    # An agent such as Codex sets no limit, and writes a whole file after its reasoning.
    default_max_tokens: ClassVar[int] = 8192

    echoed_fields: dict[str, Any]  # The fields of the request that its response repeats.
    namespaced_names: dict[
        str, dict[str, str]
    ]  # The `namespace` and `name` of a tool, by the name that the model sees.


class _TextPart(Struct):
    """Other fields are annotations, in the items too."""

    type: Literal["input_text", "output_text", "reasoning_text", "summary_text", "text"]
    text: str


class _Message(Struct, tag="message"):
    role: Literal["system", "developer", "user", "assistant"]
    content: str | list[_TextPart]


class _Reasoning(Struct, tag="reasoning"):
    content: list[_TextPart] | None = None
    summary: list[_TextPart] | None = None


class _FunctionCall(Struct, tag="function_call"):
    call_id: str
    name: str
    arguments: str
    namespace: str | None = None


class _FunctionCallOutput(Struct, tag="function_call_output"):
    call_id: str
    output: str | list[_TextPart]


class _Function(Struct, tag="function", forbid_unknown_fields=True):
    name: str
    description: str | None = None
    parameters: dict[str, Any] | None = None
    strict: bool | None = None
    defer_loading: bool | None = None  # Ignored: every tool is in the prompt.


class _Namespace(Struct, tag="namespace", forbid_unknown_fields=True):
    name: Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
    tools: list[_Function]
    description: str | None = None


class _WebSearch(Struct, tag="web_search"):
    """Codex offers this tool by default, without access to the web. With no index to search, it is omitted."""

    external_web_access: bool = True

    def __post_init__(self) -> None:
        if self.external_web_access:
            raise ValueError("the tool with type='web_search' is not supported")


class _FunctionChoice(Struct, forbid_unknown_fields=True):
    type: Literal["function"]
    name: str
    namespace: str | None = None


class _Format(Struct, forbid_unknown_fields=True):
    type: Literal["text", "json_object", "json_schema"]
    schema: dict[str, Any] | None = None
    name: str | None = None  # Ignored, as are the next two: every schema is enforced.
    description: str | None = None
    strict: bool | None = None


class _TextOptions(Struct, forbid_unknown_fields=True):
    format: _Format | None = None
    verbosity: Literal["medium"] | None = None


class _ReasoningOptions(Struct, forbid_unknown_fields=True):
    effort: ReasoningEffort | None = None
    summary: str | None = None  # Ignored, as is the next: the response has the whole reasoning.
    generate_summary: str | None = None
    context: Literal["auto"] | None = None


class _Request(Struct, forbid_unknown_fields=True):
    model: str
    input: Annotated[list[_Message | _Reasoning | _FunctionCall | _FunctionCallOutput], Meta(min_length=1)]
    instructions: str | None = None
    tools: list[_Function | _Namespace | _WebSearch] | None = None
    tool_choice: Literal["none", "auto", "required"] | _FunctionChoice | None = None
    parallel_tool_calls: bool | None = None
    max_output_tokens: Annotated[int, Meta(ge=1, lt=1 << 31)] | None = None
    temperature: float | None = None
    top_p: float | None = None
    text: _TextOptions | None = None
    reasoning: _ReasoningOptions | None = None
    stream: bool | None = None
    verification: str = "sampled"
    chat_template_kwargs: dict[str, Any] | None = None

    # These cannot change the answer, and are ignored.
    client_metadata: Any = None
    max_tool_calls: Any = None  # It limits only hosted tools.
    metadata: Any = None
    prompt_cache_key: Any = None
    prompt_cache_options: Any = None
    prompt_cache_retention: Any = None
    safety_identifier: Any = None
    service_tier: Any = None
    store: Any = None
    stream_options: Any = None
    user: Any = None

    # These are accepted only with a value that has no effect.
    background: Any = None
    context_management: Any = None
    conversation: Any = None
    include: list[str] | None = None
    previous_response_id: Any = None
    prompt: Any = None
    top_logprobs: Any = None
    truncation: Literal["disabled"] | None = None

    def __post_init__(self) -> None:
        for name in ("background", "context_management", "conversation", "previous_response_id", "prompt"):
            if getattr(self, name):
                raise ValueError(f"`{name}` is not supported, because no state is stored; send all items in `input`")
        if self.top_logprobs or "message.output_text.logprobs" in (self.include or ()):
            raise ValueError("`top_logprobs` and `message.output_text.logprobs` require /v1/chat/completions")


def parse_responses_request(body: bytes) -> ResponsesParameters:
    fields = parse_body(body, dict[str, Any])
    if isinstance(items := fields.get("input"), str):
        items = [{"role": "user", "content": items}]
    if isinstance(items, list):  # A message may omit its type.
        fields["input"] = [{"type": "message", **each} if isinstance(each, dict) else each for each in items]
    request = convert_body(fields, _Request)
    tools, namespaced_names = _translate_tools(request)
    tool_choice: object = request.tool_choice
    if isinstance(tool_choice, _FunctionChoice):
        tool_choice = {"function": {"name": _join_name(tool_choice.namespace, tool_choice.name)}}
    shared_names = ("model", "parallel_tool_calls", "temperature", "top_p", "stream", "verification")
    chat_fields = {
        **{name: getattr(request, name) for name in shared_names},
        "messages": _translate_items(request),
        "tools": tools,
        "tool_choice": tool_choice,
        "max_tokens": request.max_output_tokens,
        "response_format": _translate_format(request.text.format) if request.text and request.text.format else None,
        "reasoning_effort": request.reasoning and request.reasoning.effort,
        "chat_template_kwargs": request.chat_template_kwargs,
        "echoed_fields": {
            name: each if fields.get(name) is None else _encode_field(name, fields[name])
            for name, each in _ECHOED_DEFAULTS.items()
        },
        "namespaced_names": namespaced_names,
    }
    return convert_body(chat_fields, ResponsesParameters)


def _encode_field(name: str, value: object) -> msgspec.Raw:
    """Encoded with the response, from a deeper stack, it could fail after the charge."""
    try:
        return msgspec.Raw(msgspec.json.encode(value))
    except RecursionError:
        raise InvalidInputError(f"`{name}` is nested too deeply") from None


def _join_name(namespace: str | None, name: str) -> str:
    return f"{namespace}{_NAMESPACE_SEPARATOR}{name}" if namespace else name


def _check_tool_sizes(tools: list[_Function | _Namespace | _WebSearch]) -> None:
    """Each function gets a copy of its namespace's name and description, so their sizes are checked first."""
    namespaces = [tool for tool in tools if isinstance(tool, _Namespace)]
    function_count = sum(isinstance(tool, _Function) for tool in tools) + sum(len(each.tools) for each in namespaces)
    if function_count > MAX_TOOL_COUNT:
        raise InvalidInputError(f"`tools` has function_count={function_count}; the limit is {MAX_TOOL_COUNT}")
    if (length := sum(len(each.description or "") * len(each.tools) for each in namespaces)) > MAX_RENDERED_LENGTH:
        raise InvalidInputError(
            f"the prompt repeats a namespace's `description` for each function, which takes length={length} "
            f"characters; the limit is {MAX_RENDERED_LENGTH}"
        )


def _translate_tools(request: _Request) -> tuple[list[dict[str, Any]], dict[str, dict[str, str]]]:
    _check_tool_sizes(request.tools or [])
    functions: dict[str, dict[str, Any]] = {}
    namespaced_names = {}
    for tool in request.tools or ():
        namespace = tool if isinstance(tool, _Namespace) else None
        for function in namespace.tools if namespace else [tool] if isinstance(tool, _Function) else []:
            if (name := _join_name(namespace.name if namespace else None, function.name)) in functions:
                raise InvalidInputError(f"`tools` has two functions with name={name[:100]!r}")
            description = " ".join(filter(None, [namespace.description if namespace else None, function.description]))
            fields = {
                "name": name,
                "description": description,
                "parameters": function.parameters,
                "strict": function.strict or None,
            }
            functions[name] = {key: value for key, value in fields.items() if value is not None}
            if namespace:
                namespaced_names[name] = {"namespace": namespace.name, "name": function.name}
    return [{"type": "function", "function": function} for function in functions.values()], namespaced_names


def _translate_format(text_format: _Format) -> dict[str, Any]:
    if (text_format.type == "json_schema") != (text_format.schema is not None):
        raise InvalidInputError("`text.format` needs both type='json_schema' and `schema`, or neither")
    return {
        "type": text_format.type,
        "json_schema": None if text_format.schema is None else {"schema": text_format.schema},
    }


def _join_parts(parts: str | list[_TextPart]) -> str:
    return parts if isinstance(parts, str) else "\n".join(part.text for part in parts)


def _translate_items(request: _Request) -> list[dict[str, Any]]:
    """Adjacent items of the assistant were one reply, and become one message again."""
    messages: list[dict[str, Any]] = (
        [{"role": "system", "content": request.instructions}] if request.instructions else []
    )
    for item in request.input:
        if isinstance(item, _FunctionCallOutput):
            messages.append({"role": "tool", "tool_call_id": item.call_id, "content": _join_parts(item.output)})
            continue
        if isinstance(item, _Message) and item.role != "assistant":
            messages.append({"role": item.role, "content": _join_parts(item.content)})
            continue
        reply = messages[-1] if messages else {}
        has_answer = "content" in reply and not (isinstance(item, _FunctionCall) or "tool_calls" in reply)
        if reply.get("role") != "assistant" or has_answer:
            messages.append(reply := {"role": "assistant"})
        if isinstance(item, _FunctionCall):
            function = {"name": _join_name(item.namespace, item.name), "arguments": item.arguments}
            reply.setdefault("tool_calls", []).append({"id": item.call_id, "function": function})
        elif isinstance(item, _Message):
            reply.setdefault("content", []).append(_join_parts(item.content))
        else:
            reply.setdefault("reasoning_content", []).append(_join_parts(item.content or item.summary or ""))
    for message in messages:
        for name in ("content", "reasoning_content"):
            if isinstance(texts := message.get(name), list):
                message[name] = "".join(texts)
    return messages
