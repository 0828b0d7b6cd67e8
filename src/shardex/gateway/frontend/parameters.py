"""The bodies of completion requests. A parameter that could change the answer is honoured or refused."""

import secrets
from typing import Annotated, Any, ClassVar, Literal, TypeVar

import msgspec
from msgspec import Meta, Struct

from shardex.errors import InvalidInputError
from shardex.model.job import Sampling
from shardex.model.selection import MAX_TOP_COUNT, Adjustments
from shardex.model.text.chat_prompt import ReasoningEffort
from shardex.model.text.sampling_defaults import SamplingDefaults

MAX_BODY_SIZE_BYTES = 1 << 20
MAX_MESSAGE_COUNT = 1024
MAX_STOP_STRING_COUNT = 16
MAX_STOP_STRING_LENGTH = 256
MAX_STOP_TOKEN_COUNT = 256
MAX_NAME_LENGTH = 256
MAX_TOOL_COUNT = 128
MAX_LOGIT_BIAS_COUNT = 1024
MAX_CHOICE_COUNT = 128
MAX_BATCH_OUTPUT_TOKEN_COUNT = 1 << 17
MAX_SCORED_TOKEN_COUNT = 1 << 18  # Of all choices. The gateway holds their log probabilities.

# Clients commonly send these parameters with a value that has no effect. That value and null are accepted.
_NEUTRAL_VALUES: dict[str, object] = {
    "best_of": 1,
    "suffix": "",
    "min_tokens": 0,
    "skip_special_tokens": True,
    "modalities": ["text"],
}

_SCHEMA_KEYS = {"parameters", "input_schema", "inputSchema", "schema"}  # Where other APIs put a tool's schema.
_NO_DEFAULTS = SamplingDefaults()
_Name = Annotated[str, Meta(max_length=MAX_NAME_LENGTH)]
_StopString = Annotated[str, Meta(max_length=MAX_STOP_STRING_LENGTH)]
StopStrings = Annotated[list[_StopString], Meta(max_length=MAX_STOP_STRING_COUNT)]
_TokenCount = Annotated[int, Meta(ge=0, lt=1 << 31)]
# A dictionary is built before its length is checked, and a client could choose integer keys whose hashes collide.
_TokenIdText = Annotated[str, Meta(pattern=r"^-?[0-9]{1,10}$")]
_Penalty = Annotated[float, Meta(ge=-2, le=2)]
_TopCount = Annotated[int, Meta(ge=0, le=MAX_TOP_COUNT)]


class StreamOptions(Struct, forbid_unknown_fields=True):
    include_usage: bool | None = None
    continuous_usage_stats: bool | None = None  # Ignored, as is the next.
    include_obfuscation: bool | None = None


class JsonSchema(Struct, forbid_unknown_fields=True):
    schema: dict[str, Any] = {}
    name: str | None = None  # Ignored, as are the next two: every schema is enforced.
    description: str | None = None
    strict: bool | None = None


class ResponseFormat(Struct, forbid_unknown_fields=True):
    type: Literal["text", "json_object", "json_schema"]
    json_schema: JsonSchema | None = None
    strict: bool | None = None  # Ignored.

    def __post_init__(self) -> None:
        if self.type == "json_schema" and self.json_schema is None:
            raise ValueError("`response_format` lacks `json_schema`")
        if self.type != "json_schema" and self.json_schema is not None:
            raise ValueError(f"`response_format` has `json_schema`, but type={self.type!r}; expected 'json_schema'")

    def get_schema(self) -> dict[str, Any] | None:
        if self.json_schema:
            return self.json_schema.schema
        return None if self.type == "text" else {"type": "object"}


class FunctionName(Struct):
    name: _Name


class NamedToolChoice(Struct):
    function: FunctionName


class Parameters(Struct, forbid_unknown_fields=True, kw_only=True):
    """The parameters that both completion routes accept."""

    default_max_tokens: ClassVar[int] = 16

    model: _Name
    max_tokens: _TokenCount | None = None
    temperature: Annotated[float, Meta(ge=0, le=2)] | None = None
    top_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    top_k: Annotated[int, Meta(ge=-1, lt=1 << 31)] | None = None
    min_p: Annotated[float, Meta(ge=0, le=1)] | None = None
    repetition_penalty: Annotated[float, Meta(ge=0.01, le=100)] | None = None
    frequency_penalty: _Penalty | None = None
    presence_penalty: _Penalty | None = None
    logit_bias: (
        Annotated[dict[_TokenIdText, Annotated[float, Meta(ge=-100, le=100)]], Meta(max_length=MAX_LOGIT_BIAS_COUNT)]
        | None
    ) = None
    logprobs: bool | _TopCount | None = None
    top_logprobs: _TopCount | None = None
    echo: bool | None = None
    response_format: ResponseFormat | None = None
    seed: int | None = None
    stop: _StopString | StopStrings | None = None
    stream: bool | None = None
    stream_options: StreamOptions | None = None
    stop_token_ids: Annotated[list[int], Meta(max_length=MAX_STOP_TOKEN_COUNT)] | None = None
    n: Annotated[int, Meta(ge=1, le=MAX_CHOICE_COUNT)] | None = None
    # Not structs, because a template prints each tool with the client's keys, in their order.
    tools: Annotated[list[dict[str, Any]], Meta(max_length=MAX_TOOL_COUNT)] | None = None
    tool_choice: Literal["none", "auto", "required"] | NamedToolChoice | None = None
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
    cache_control: Any = None

    # These are accepted only with a value that has no effect.
    best_of: int | None = None
    suffix: str | None = None
    min_tokens: int | None = None
    skip_special_tokens: bool | None = None
    modalities: list[str] | None = None

    def __post_init__(self) -> None:
        for name, neutral_value in _NEUTRAL_VALUES.items():
            if getattr(self, name) not in (None, neutral_value):
                accepted = msgspec.json.encode(neutral_value).decode()
                raise ValueError(f"parameter `{name}` is not supported; omit it or set it to {accepted}")
        for tool in self.tools or ():
            if not (isinstance(tool.get("function"), dict) and isinstance(tool["function"].get("name"), str)):
                raise ValueError("each of `tools` needs a string `function.name`")
            for fields in (tool, tool["function"]):
                fields.pop("cache_control", None)  # A template would print it.
            if self.is_constrained and "parameters" not in tool["function"]:
                for name in _SCHEMA_KEYS & {*tool, *tool["function"]}:
                    raise ValueError(f"a tool has its schema in `{name}`; expected it in `function.parameters`")
        if self.tools and not isinstance(self, ChatParameters):
            raise ValueError("`tools` requires /v1/chat/completions")
        if self.is_tool_call_required and not self.get_callable_tool_names():
            raise ValueError("`tool_choice` requires a tool that `tools` does not declare")
        if self.is_constrained and self.ignore_eos:
            raise ValueError("`ignore_eos` cannot be combined with `response_format` or a required `tool_choice`")
        if self.echo and isinstance(self, ChatParameters):
            raise ValueError("`echo` requires /v1/completions")
        if self.max_tokens == 0 and not self.echo:
            raise ValueError("`max_tokens` must be at least 1, unless `echo` is true")
        if self.top_logprobs and self.get_top_logprob_count() is None:
            raise ValueError("`top_logprobs` requires `logprobs`")
        if self.scores_prompt:
            self.verification = "full"  # Members return no states for the prompt, so the replicas replay it.
        if self.seed == -1:
            self.seed = None  # As in vLLM.
        if self.seed is not None and not -(1 << 63) <= self.seed < 1 << 64:
            raise ValueError("`seed` must be a 64-bit integer")

    @property
    def scores_prompt(self) -> bool:
        return bool(self.echo) and self.get_top_logprob_count() is not None

    @property
    def is_buffered(self) -> bool:
        """Whether the output is sent whole, after its record is durable."""
        return not self.stream or self.verification == "full" or self.max_tokens == 0

    @property
    def is_constrained(self) -> bool:
        return self.is_tool_call_required or (self.response_format is not None and self.response_format.type != "text")

    @property
    def is_tool_call_required(self) -> bool:
        return self.tool_choice not in (None, "none", "auto")

    def get_top_logprob_count(self) -> int | None:
        """Return the number of alternatives per token, or None without log probabilities. `logprobs=0` is not False."""
        if self.logprobs is None or self.logprobs is False:
            return None
        return self.top_logprobs or (0 if self.logprobs is True else self.logprobs)

    def get_stop_strings(self) -> list[str]:
        return list(filter(None, [self.stop] if isinstance(self.stop, str) else self.stop)) if self.stop else []

    def get_callable_tool_names(self) -> list[str]:
        names = [tool["function"]["name"] for tool in self.tools] if self.tools and self.tool_choice != "none" else []
        if isinstance(self.tool_choice, NamedToolChoice):
            return [name for name in names if name == self.tool_choice.function.name]
        return names

    def get_strict_schemas(self) -> dict[str, Any]:
        """Return the schema of each strict tool whose calls no grammar enforces, by name.

        The grammar of `response_format` does not: its content may read as a call.
        """
        functions = [] if self.is_tool_call_required else [tool["function"] for tool in self.tools or ()]
        no_arguments = {"additionalProperties": False}
        return {each["name"]: each.get("parameters") or no_arguments for each in functions if each.get("strict")}

    def get_tool_schemas(self) -> dict[str, Any]:
        """Return the `parameters` of each tool that may be called, by name."""
        names, functions = self.get_callable_tool_names(), [tool["function"] for tool in self.tools or ()]
        return {each["name"]: each.get("parameters") or {} for each in functions if each["name"] in names}

    def get_grammar_schemas(self) -> tuple[dict[str, Any] | None, dict[str, Any]]:
        """Return the schemas of the content and of the tools, for a request that `is_constrained`."""
        schemas = self.get_tool_schemas()
        if not all(isinstance(schema, dict) for schema in schemas.values()):
            raise InvalidInputError("`function.parameters` of a tool must be an object")
        response_format = None if self.is_tool_call_required else self.response_format
        return response_format.get_schema() if response_format else None, schemas

    def create_adjustments(self, defaults: SamplingDefaults) -> Adjustments:
        return Adjustments(
            {int(text): bias for text, bias in self.logit_bias.items() if bias} if self.logit_bias else {},
            self.repetition_penalty or defaults.repetition_penalty or 1.0,
            self.frequency_penalty or 0.0,
            self.presence_penalty or 0.0,
        )

    def create_sampling(self, sample_index: int = 0, defaults: SamplingDefaults = _NO_DEFAULTS) -> Sampling:
        temperature = defaults.temperature if self.temperature is None else self.temperature
        top_p = defaults.top_p if self.top_p is None else self.top_p
        top_k = defaults.top_k if self.top_k is None else self.top_k
        return Sampling(
            # top_p=0 keeps only the most likely token.
            temperature=0.0 if top_p == 0 else 1.0 if temperature is None else temperature,
            top_p=top_p or 1.0,
            top_k=max(top_k or 0, 0),
            min_p=(defaults.min_p if self.min_p is None else self.min_p) or None,
            seed=secrets.randbits(64) if self.seed is None else (self.seed + sample_index) % (1 << 64),
        )


class CompletionParameters(Parameters, kw_only=True):
    prompt: str | list[int | str | list[int]]
    reasoning_effort: None = None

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
    cache_control: Any = None  # Ignored.


class FunctionCall(Struct):
    name: _Name
    arguments: str


class ToolCall(Struct):
    id: _Name
    function: FunctionCall

    def convert_for_template(self) -> dict[str, Any]:
        """Templates take the arguments as an object. An agent also sends back a call that the model left invalid."""
        try:
            arguments = msgspec.json.decode(self.function.arguments or "{}", type=dict[str, Any])
        except (msgspec.DecodeError, RecursionError):
            arguments = {"invalid_json": self.function.arguments}
        return {"id": self.id, "type": "function", "function": {"name": self.function.name, "arguments": arguments}}


class ChatMessage(Struct):
    """Other fields are ignored: a client that appends a reply to its history sends its own annotations back."""

    role: Literal["system", "developer", "user", "assistant", "tool"]
    content: str | list[TextPart] | None = None
    name: _Name | None = None
    reasoning_content: str | None = None
    thinking: str | None = None  # Transformers takes this and the next as other names of `reasoning_content`.
    reasoning: str | None = None
    tool_calls: list[ToolCall] | None = None
    tool_call_id: _Name | None = None
    tools: Any = None  # Phi-4-mini's template reads them from the system message.
    audio: None = None
    function_call: None = None

    def __post_init__(self) -> None:
        if self.content is None and self.role != "assistant":
            raise ValueError(f"a message with role={self.role!r} needs `content`")

    def convert_for_template(self) -> dict[str, Any]:
        content, reasonings = self.content or "", (self.reasoning_content, self.thinking, self.reasoning)
        reasoning = next((each for each in reasonings if each is not None), None)
        message = {
            "role": "system" if self.role == "developer" else self.role,
            "content": content
            if isinstance(content, str)
            else [{"type": "text", "text": part.text} for part in content],
            "name": self.name,
            "reasoning_content": reasoning,
            "thinking": reasoning if self.thinking is None else self.thinking,
            "reasoning": self.reasoning,
            "tool_calls": [call.convert_for_template() for call in self.tool_calls] if self.tool_calls else None,
            "tool_call_id": self.tool_call_id,
            "tools": self.tools,
        }
        return {name: value for name, value in message.items() if value is not None}


class ChatParameters(Parameters, kw_only=True):
    default_max_tokens: ClassVar[int] = 2048

    messages: Annotated[list[ChatMessage], Meta(min_length=1, max_length=MAX_MESSAGE_COUNT)]
    max_completion_tokens: _TokenCount | None = None
    chat_template_kwargs: dict[str, Any] | None = None
    reasoning_effort: ReasoningEffort | None = None

    def __post_init__(self) -> None:
        if self.max_completion_tokens is not None:
            if self.max_tokens not in (None, self.max_completion_tokens):
                raise ValueError("`max_tokens` and `max_completion_tokens` differ; send only one")
            self.max_tokens = self.max_completion_tokens
        super().__post_init__()


BodyT = TypeVar("BodyT")


def parse_body(body: bytes, body_type: type[BodyT]) -> BodyT:
    try:
        return msgspec.json.decode(body, type=body_type)
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {str(error)[:500]}") from None


def convert_body(fields: dict[str, Any], body_type: type[BodyT]) -> BodyT:
    """Like `parse_body`, for a body that is already decoded."""
    try:
        return msgspec.convert(fields, body_type)
    except (msgspec.ValidationError, RecursionError) as error:
        raise InvalidInputError(f"invalid request body: {str(error)[:500]}") from None
