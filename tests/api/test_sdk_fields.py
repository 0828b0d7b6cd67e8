"""Each field of the SDKs' request types is read, refused by name, or listed here as having no effect on the answer."""

import typing

import msgspec
import pytest
import typing_extensions
from anthropic.types import message_create_params
from anthropic.types.beta import message_create_params as beta_message_create_params
from openai.types import completion_create_params
from openai.types.chat import completion_create_params as chat_create_params
from openai.types.responses import response_create_params

from shardex.gateway.frontend.formats import messages_request, responses_request
from shardex.gateway.frontend.parameters import ChatParameters, CompletionParameters

ANTHROPIC_ANNOTATIONS = {
    "text": {"cache_control", "citations"},
    "thinking": {"signature"},
    "redacted_thinking": {"data"},
    "tool_use": {"cache_control", "caller"},
    "tool_result": {"cache_control"},
}
RESPONSES_ANNOTATIONS = {
    "message": {"id", "status", "phase"},
    "input_text": {"prompt_cache_breakpoint"},
    "output_text": {"annotations", "logprobs"},
    "reasoning": {"id", "status", "encrypted_content"},
    "function_call": {"id", "status", "caller", "async"},
    "function_call_output": {"id", "status", "caller", "name", "namespace"},  # `call_id` names the call.
    # It is accepted only without access to the web.
    "web_search": {"filters", "search_context_size", "user_location", "search_content_types", "image_settings"},
}
CHAT_ANNOTATIONS = {
    "ChatCompletionAssistantMessageParam": {"refusal"},  # No reply of this co-op has one.
    "custom": {"custom"},  # These two are refused, because they lack `function`.
    "allowed_tools": {"allowed_tools"},
}


def list_alternatives(annotation):
    """Return the object types in a union, a list or an annotated type."""
    if typing_extensions.is_typeddict(annotation) or isinstance(annotation, msgspec.structs.StructMeta):
        return [annotation]
    return [each for argument in typing.get_args(annotation) for each in list_alternatives(argument)]


def list_dropped_fields(sdk_type, struct_type):
    """Return the (type, name) of each field that `struct_type`, or a struct in it, accepts and does not read."""
    sdk_fields = typing_extensions.get_type_hints(sdk_type)
    fields = {each.encode_name: each.type for each in msgspec.structs.fields(struct_type)}
    config = struct_type.__struct_config__
    sdk_tags, tags = typing.get_args(sdk_fields.get("type")), config.tag and [config.tag]
    if sdk_tags and (tags := tags or typing.get_args(fields.get("type"))) and not set(tags) & set(sdk_tags):
        return set()
    dropped = set()
    for name, annotation in sdk_fields.items():
        if name in fields:
            for sdk_child in list_alternatives(annotation):
                for child in list_alternatives(fields[name]):
                    dropped |= list_dropped_fields(sdk_child, child)
        elif name != "type" and not config.forbid_unknown_fields:
            dropped.add((sdk_tags[0] if sdk_tags else sdk_type.__name__, name))
    return dropped


@pytest.mark.parametrize(
    ("sdk_type", "struct_type", "annotations"),
    [
        (message_create_params.MessageCreateParamsStreaming, messages_request._Request, ANTHROPIC_ANNOTATIONS),
        (beta_message_create_params.MessageCreateParamsStreaming, messages_request._Request, ANTHROPIC_ANNOTATIONS),
        (response_create_params.ResponseCreateParamsStreaming, responses_request._Request, RESPONSES_ANNOTATIONS),
        (chat_create_params.CompletionCreateParamsStreaming, ChatParameters, CHAT_ANNOTATIONS),
        (completion_create_params.CompletionCreateParamsStreaming, CompletionParameters, {}),
    ],
)
def test_no_field_is_dropped_silently(sdk_type, struct_type, annotations):
    expected = {(tag, name) for tag, names in annotations.items() for name in names}
    assert list_dropped_fields(sdk_type, struct_type) == expected
