"""/v1/responses and /v1/messages through their SDKs, with a local and a remote scheduler."""

import json
import sys
from unittest import mock

import aiohttp
import anthropic
import openai
import pydantic
import pytest
from openai.types.responses import Response, ResponseStreamEvent

from shardex.errors import OverloadedError, RevokedError
from shardex.gateway.frontend.formats.messages_request import parse_messages_request
from shardex.gateway.frontend.output import OutputBuffer
from tests.api.chat_templates import ECHO_SCHEMA, ECHO_TOOL
from tests.api.harness import API_KEYS, MODEL_NAME, register_scheduler, start_gateway

USER_MESSAGE = {"role": "user", "content": "Hi"}
RESPONSE = {"model": MODEL_NAME, "input": "Hi", "max_output_tokens": 300}
MESSAGE = {"model": MODEL_NAME, "messages": [USER_MESSAGE], "max_tokens": 300}
RESPONSE_TOOL = {"type": "function", "name": "echo", "parameters": ECHO_SCHEMA, "strict": False}
MESSAGE_TOOL = {"name": "echo", "input_schema": ECHO_SCHEMA, "cache_control": {"type": "ephemeral"}}
TOOL_RESULT = {"type": "tool_result", "tool_use_id": "a", "content": "No such file."}
HEADERS = {"X-Api-Key": API_KEYS["alice"]}
local_or_remote = pytest.mark.parametrize("is_remote", [False, True])


@pytest.fixture
def is_remote():
    return False


@pytest.fixture
async def engine(registry, packed_model, gateway, is_remote):
    """The engine that serves the requests to `gateway`."""
    if not is_remote:
        yield gateway.engine
        return
    async with start_gateway(registry, packed_model) as remote:
        await register_scheduler(remote, packed_model.manifest)
        gateway.engine.has_chain = False
        await gateway.api.refresh()
        yield remote.engine


@pytest.fixture
async def model(install_family):
    return await install_family("xml")


@pytest.fixture
async def responses(gateway):
    async with openai.AsyncOpenAI(base_url=gateway.url + "/v1", api_key=API_KEYS["alice"], max_retries=0) as sdk:
        yield sdk.responses


@pytest.fixture
async def messages(gateway):
    async with anthropic.AsyncAnthropic(base_url=gateway.url, api_key=API_KEYS["alice"], max_retries=0) as sdk:
        yield sdk.messages


async def create_response(responses, is_streamed, **options):
    if not is_streamed:
        return await responses.create(**RESPONSE | options)
    async with responses.stream(**RESPONSE | options) as stream:
        return [event async for event in stream][-1].response


async def create_message(messages, is_streamed, /, **options):
    if not is_streamed:
        return await messages.create(**MESSAGE | options)
    async with messages.stream(**MESSAGE | options) as stream:
        return await stream.get_final_message()


async def post_body(gateway, path, body):
    async with aiohttp.request("POST", gateway.url + path, json=body, headers=HEADERS) as response:
        text = await response.text()
    if response.content_type != "text/event-stream":
        return response.status, json.loads(text)
    return response.status, [json.loads(line[6:]) for line in text.splitlines() if line.startswith("data: ")]


async def render_chat_loop(gateway, engine):
    """Return the prompt that the chat route gives the second request of the tool loops below."""
    calls = [{"id": text, "function": {"name": "echo", "arguments": json.dumps({"text": text})}} for text in "ab"]
    history = [
        {"role": "system", "content": "Rule."},
        USER_MESSAGE,
        {"role": "assistant", "reasoning_content": "Why.", "content": "Wait.", "tool_calls": calls},
        *({"role": "tool", "tool_call_id": text, "content": text} for text in "ab"),
    ]
    function = {"name": "echo", "description": "", "parameters": ECHO_SCHEMA}
    body = {"model": MODEL_NAME, "messages": history, "tools": [{**ECHO_TOOL, "function": function}], "max_tokens": 1}
    await post_body(gateway, "/v1/chat/completions", body)
    return engine.requests[-1].prompt_token_ids


def write_loop(model):
    family = model.family
    reply = model.encode_reply(family.reasoning % "Why." + "Wait." + family.call % "a" + family.call % "b")
    return [reply, model.write_answer("Done.", "It is 4.")]


@local_or_remote
@pytest.mark.parametrize("is_streamed", [False, True])
async def test_responses_tool_loop(model, gateway, engine, responses, is_streamed):
    engine.scripts, options = write_loop(model), {"tools": [RESPONSE_TOOL], "instructions": "Rule."}
    first = await create_response(responses, is_streamed, **options)
    reasoning, _, *calls = first.output
    assert (first.status, reasoning.content[0].text, first.output_text) == ("completed", "Why.", "Wait.")
    assert [(call.name, call.arguments) for call in calls] == [("echo", '{"text": "a"}'), ("echo", '{"text": "b"}')]
    assert (first.id, first.usage.output_tokens) == (engine.requests[0].request_id, len(write_loop(model)[0]))
    results = [
        {"type": "function_call_output", "call_id": call.call_id, "output": text}
        for call, text in zip(calls, "ab", strict=True)
    ]
    second = await create_response(responses, is_streamed, input=[USER_MESSAGE, *first.output, *results], **options)
    assert (second.output_text, second.shardex["jobs"][0]["credit"]) == ("It is 4.", 7)
    assert engine.requests[1].prompt_token_ids == await render_chat_loop(gateway, engine)


@local_or_remote
@pytest.mark.parametrize("is_streamed", [False, True])
async def test_messages_tool_loop(model, gateway, engine, messages, is_streamed):
    engine.scripts, options = write_loop(model), {"tools": [MESSAGE_TOOL], "system": "Rule."}
    first = await create_message(messages, is_streamed, **options)
    thinking, text, *calls = first.content
    assert (first.stop_reason, thinking.thinking, text.text) == ("tool_use", "Why.", "Wait.")
    assert [(call.name, call.input) for call in calls] == [("echo", {"text": "a"}), ("echo", {"text": "b"})]
    results = [{"type": "tool_result", "tool_use_id": call.id, "content": call.input["text"]} for call in calls]
    history = [USER_MESSAGE, {"role": "assistant", "content": first.content}, {"role": "user", "content": results}]
    second = await create_message(messages, is_streamed, messages=history, **options)
    assert (second.stop_reason, second.content[-1].text) == ("end_turn", "It is 4.")
    count = await messages.count_tokens(model=MODEL_NAME, messages=history, **options)
    assert count.input_tokens == second.usage.input_tokens == len(engine.requests[1].prompt_token_ids)
    assert second.usage.output_tokens == len(write_loop(model)[1])
    assert engine.requests[1].prompt_token_ids == await render_chat_loop(gateway, engine)


@pytest.mark.parametrize("verification", ["sampled", "full"])
async def test_bodies_and_events_have_the_types_of_the_sdks(model, gateway, engine, verification):
    engine.scripts = [write_loop(model)[0]] * 4
    body = RESPONSE | {"tools": [RESPONSE_TOOL], "verification": verification}
    Response.model_validate((await post_body(gateway, "/v1/responses", body))[1])
    _, events = await post_body(gateway, "/v1/responses", body | {"stream": True})
    pydantic.TypeAdapter(list[ResponseStreamEvent]).validate_python(events)
    assert [event["sequence_number"] for event in events] == list(range(len(events)))
    done_items = [event["item"] for event in events if event["type"] == "response.output_item.done"]
    assert done_items == events[-1]["response"]["output"]
    body = MESSAGE | {"tools": [MESSAGE_TOOL], "verification": verification}
    anthropic.types.Message.model_validate((await post_body(gateway, "/v1/messages", body))[1])
    _, events = await post_body(gateway, "/v1/messages", body | {"stream": True})
    pydantic.TypeAdapter(list[anthropic.types.RawMessageStreamEvent]).validate_python(events)
    assert (events[0]["type"], events[-1]["type"], "shardex" in events[-1]) == ("message_start", "message_stop", True)


async def test_tool_of_a_namespace_keeps_its_names(model, engine, responses):
    engine.scripts = [model.encode_reply("</think><tool_call><function=text__echo></function></tool_call>")]
    namespace = {"type": "namespace", "name": "text", "description": "Texts.", "tools": [RESPONSE_TOOL]}
    tools = [namespace, {"type": "web_search", "external_web_access": False}]
    (call,) = (await create_response(responses, False, tools=tools)).output
    assert (call.namespace, call.name) == ("text", "echo")
    await create_response(responses, False, input=[USER_MESSAGE, call], max_output_tokens=1)
    assert "<function=text__echo>" in model.decode_tokens(engine.requests[1].prompt_token_ids)


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_reason_of_an_early_end_is_reported(model, engine, responses, messages, is_streamed):
    engine.scripts = [model.write_answer("Why.", "One. Two.")] * 3
    response = await create_response(responses, is_streamed, max_output_tokens=2)
    assert (response.status, response.incomplete_details.reason) == ("incomplete", "max_output_tokens")
    assert response.output[-1].status == "incomplete"
    assert (await create_message(messages, is_streamed, max_tokens=2)).stop_reason == "max_tokens"
    message = await create_message(messages, is_streamed, stop_sequences=["Three", " Two"])
    assert (message.stop_reason, message.stop_sequence, message.content[-1].text) == ("stop_sequence", " Two", "One.")


async def test_invalid_streamed_call_never_looks_finished(model, gateway, engine, responses):
    engine.scripts = [model.encode_reply("</think><tool_call><function=echo><parameter=text>rm -r /tmp")] * 2
    (call,) = (await create_response(responses, True, tools=[RESPONSE_TOOL])).output
    assert (call.status, call.arguments) == ("incomplete", '{"text": "rm -r /tmp')
    _, events = await post_body(gateway, "/v1/messages", MESSAGE | {"tools": [MESSAGE_TOOL], "stream": True})
    assert [event["type"] for event in events if event["type"] != "content_block_delta"] == [
        "message_start",
        "content_block_start",
        "error",
    ]


async def test_options_reach_the_engine(model, engine, responses, messages):
    engine.scripts = [model.encode_reply("{}")] * 4
    text_format = {"type": "json_schema", "name": "reply", "schema": ECHO_SCHEMA, "strict": True}
    await create_response(responses, False, text={"format": text_format}, reasoning={"effort": "none"}, top_p=0.5)
    await create_response(responses, False, tools=[RESPONSE_TOOL], tool_choice={"type": "function", "name": "echo"})
    output_config = {"format": {"type": "json_schema", "schema": ECHO_SCHEMA}}
    options = {"output_config": output_config, "thinking": {"type": "disabled"}, "extra_body": {"top_p": 0.5}}
    await create_message(messages, False, **options)
    await create_message(messages, False, tools=[MESSAGE_TOOL], tool_choice={"type": "any"})
    results = [
        (bool(each.selector), each.sampling.top_p, model.decode_tokens(each.prompt_token_ids).endswith("</think>\n\n"))
        for each in engine.requests
    ]
    assert results == [(True, 0.5, True), (True, 1.0, False)] * 2


@local_or_remote
async def test_errors_have_the_shape_of_their_api(model, packed_model, engine, responses, messages):
    engine.scripts = [[OverloadedError("full")], [400, RevokedError("revoked now")]] * 2
    with pytest.raises(openai.RateLimitError):
        await create_response(responses, True)
    with pytest.raises(openai.APIError, match="revoked now"):
        await create_response(responses, True)
    with pytest.raises(anthropic.RateLimitError) as caught:
        await create_message(messages, True)
    assert (caught.value.body["type"], caught.value.body["error"]["type"]) == ("error", "rate_limit_error")
    with pytest.raises(anthropic.APIStatusError, match="revoked now"):
        await create_message(messages, True)
    long_text = "ba " * packed_model.manifest.content.architecture.context_length
    with pytest.raises(anthropic.BadRequestError, match="prompt is too long"):
        await create_message(messages, True, messages=[{"role": "user", "content": long_text}])


async def test_unknown_key_is_refused_in_the_shape_of_messages(gateway):
    async with anthropic.AsyncAnthropic(base_url=gateway.url, api_key="unknown") as sdk:
        with pytest.raises(anthropic.AuthenticationError, match="authentication_error"):
            await sdk.messages.count_tokens(model=MODEL_NAME, messages=[USER_MESSAGE])


@pytest.mark.parametrize(
    ("body", "fields", "expected_name"),
    [
        (RESPONSE, {"previous_response_id": "a"}, "previous_response_id"),
        (RESPONSE, {"background": True}, "background"),
        (RESPONSE, {"truncation": "auto"}, "truncation"),
        (RESPONSE, {"top_logprobs": 1}, "top_logprobs"),
        (RESPONSE, {"temperature": 3}, "temperature"),
        (RESPONSE, {"temprature": 1}, "temprature"),
        (RESPONSE, {"text": {"format": {"type": "json_schema"}}}, "schema"),
        (RESPONSE, {"tools": [{"type": "web_search"}]}, "web_search"),
        (RESPONSE, {"tools": [{"type": "custom", "name": "a"}]}, "custom"),
        (RESPONSE, {"tools": [RESPONSE_TOOL] * 2}, "echo"),
        (RESPONSE, {"input": [{"type": "item_reference", "id": "a"}]}, "item_reference"),
        (RESPONSE, {"input": [{"role": "user", "content": [{"type": "input_image"}]}]}, "input_image"),
        (MESSAGE, {"max_tokens": None}, "max_tokens"),
        (MESSAGE, {"thread": {"type": "create"}}, "thread"),
        (MESSAGE, {"container": "a"}, "container"),
        (MESSAGE, {"tools": [{"type": "web_search_20250305", "name": "a"}]}, "web_search_20250305"),
        (MESSAGE, {"context_management": {"edits": [{"type": "clear_tool_uses_20250919"}]}}, "clear_tool_uses"),
        (MESSAGE, {"messages": [{"role": "user", "content": [{"type": "image"}]}]}, "image"),
        (MESSAGE, {"messages": [{"role": "user", "content": [{"type": "thinking", "thinking": ""}]}]}, "thinking"),
        (MESSAGE, {"messages": [USER_MESSAGE, {"role": "assistant", "content": "The"}]}, "prefilled"),
        (MESSAGE, {"messages": [{**USER_MESSAGE, "role": "system", "clear_at": "next_user_message"}]}, "clear_at"),
        (MESSAGE, {"messages": [{**USER_MESSAGE, "output_config": {"effort": "low"}}]}, "output_config"),
        (MESSAGE, {"messages": [{"role": "user", "content": [TOOL_RESULT | {"status": "running"}]}]}, "status"),
    ],
)
async def test_unsupported_input_is_refused_by_name(gateway, body, fields, expected_name):
    status, result = await post_body(gateway, "/v1/responses" if body is RESPONSE else "/v1/messages", body | fields)
    assert (status, gateway.engine.requests) == (400, [])
    assert expected_name in result["error"]["message"]


@pytest.mark.parametrize(
    ("fields", "prefix"),
    [({"status": "completed"}, ""), ({"status": "failed"}, "Error: "), ({"is_error": True}, "Error: ")],
)
def test_model_sees_that_a_tool_has_failed(fields, prefix):
    body = MESSAGE | {"messages": [{"role": "user", "content": [TOOL_RESULT | fields]}]}
    (message,) = parse_messages_request(json.dumps(body).encode()).messages
    assert message.content == prefix + TOOL_RESULT["content"]


@pytest.mark.parametrize("body", [RESPONSE, MESSAGE])
async def test_complete_stream_ends_normally_without_its_record(model, gateway, engine, body):
    engine.scripts, finish_output = [model.write_answer("Why.", "One.")], OutputBuffer.finish_output
    with mock.patch.object(OutputBuffer, "finish_output", lambda output, _: finish_output(output, None)):
        path = "/v1/responses" if body is RESPONSE else "/v1/messages"
        _, events = await post_body(gateway, path, body | {"stream": True})
    assert events[-1]["type"] in ("response.completed", "message_stop") and events[-1]["shardex"]["jobs"] is None


async def test_nested_metadata_is_echoed_or_refused(gateway):
    body, statuses = json.dumps(RESPONSE | {"max_output_tokens": 1, "metadata": {"a": "VALUE"}}), set()
    for depth in range(sys.getrecursionlimit() - 120, sys.getrecursionlimit()):
        content = body.replace('"VALUE"', "[" * depth + "]" * depth)
        async with aiohttp.request("POST", gateway.url + "/v1/responses", data=content, headers=HEADERS) as response:
            statuses.add(response.status)
    assert statuses <= {200, 400} and 200 in statuses
