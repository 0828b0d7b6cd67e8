"""Reasoning and tool calls of each family of models, through the chat route."""

import json

import pytest
from openai import AsyncOpenAI

from tests.api.chat_templates import ECHO_TOOL, FAMILIES
from tests.api.harness import API_KEYS, BLOCK, MODEL_NAME

USER_MESSAGE = {"role": "user", "content": "Hi"}
CHAT = {"model": MODEL_NAME, "messages": [USER_MESSAGE], "max_tokens": 300}


@pytest.fixture
async def sdk(gateway):
    async with AsyncOpenAI(base_url=gateway.url + "/v1", api_key=API_KEYS["alice"], max_retries=0) as sdk:
        yield sdk


async def create_completion(sdk, is_streamed, **options):
    if not is_streamed:
        return await sdk.chat.completions.create(**CHAT | options)
    async with sdk.chat.completions.stream(**CHAT | options, stream_options={"include_usage": True}) as stream:
        await stream.until_done()
    return stream.current_completion_snapshot


@pytest.mark.parametrize("name", FAMILIES)
async def test_tool_loop_separates_reasoning_and_keeps_its_prefix(install_family, gateway, sdk, name):
    model = await install_family(name)
    for is_streamed, verification in ((False, "sampled"), (True, "sampled"), (True, "full")):
        gateway.engine.scripts = [
            model.write_call("Call it.", "h\u00e9llo"),
            model.write_answer("Done now.", "It is 4."),
        ]
        options = {"tools": [ECHO_TOOL], "extra_body": {"verification": verification}}
        first = await create_completion(sdk, is_streamed, **options)
        message, (call,) = first.choices[0].message, first.choices[0].message.tool_calls
        assert (message.reasoning_content, message.content) == ("Call it.", None)
        assert (call.function.name, json.loads(call.function.arguments)) == ("echo", {"text": "h\u00e9llo"})
        assert 0 < first.usage.completion_tokens_details.reasoning_tokens < first.usage.completion_tokens / 2
        messages = [USER_MESSAGE, message, {"role": "tool", "tool_call_id": call.id, "content": "hello"}]
        (choice,) = (await create_completion(sdk, is_streamed, messages=messages, **options)).choices
        assert (choice.message.reasoning_content, choice.message.content) == ("Done now.", "It is 4.")
        assert (first.choices[0].finish_reason, choice.finish_reason) == ("tool_calls", "stop")
        first_ids, second_ids = (request.prompt_token_ids for request in gateway.engine.requests[-2:])
        generated_text = model.decode_tokens(first_ids + model.write_call("Call it.", "h\u00e9llo")[:-1])
        assert model.decode_tokens(second_ids).startswith(generated_text)


@pytest.mark.parametrize("is_streamed", [False, True])
async def test_unfinished_reasoning_is_no_content(install_family, gateway, sdk, is_streamed):
    model = await install_family("xml")
    gateway.engine.scripts = [model.write_answer("one two three", "4")]
    (choice,) = (await create_completion(sdk, is_streamed, max_tokens=2)).choices
    assert (choice.message.content, choice.finish_reason) == ("", "length")
    assert "one two three".startswith(choice.message.reasoning_content)


async def test_arguments_arrive_before_the_call_ends(install_family, gateway, sdk):
    model = await install_family("xml")
    token_ids = model.write_call("Why.", "one two")
    gateway.engine.scripts, arguments = [[*token_ids[:-1], BLOCK, token_ids[-1]]], ""
    async for chunk in await sdk.chat.completions.create(**CHAT, tools=[ECHO_TOOL], stream=True):
        arguments += "".join(call.function.arguments for call in chunk.choices[0].delta.tool_calls or ())
        if arguments == '{"text": "one two"':
            gateway.engine.unblocked.set()
    assert arguments == '{"text": "one two"}'


@pytest.mark.parametrize(
    ("name", "effort", "expected_start", "expected_end"),
    [
        ("json", "high", "", "assistant\n"),
        ("json", "none", "", "<think>\n\n</think>\n\n"),
        ("xml", "low", "", "<think>\n"),
        ("xml", "none", "", "<think>\n\n</think>\n\n"),
        ("mistral", "minimal", "effort=high;", ""),
        ("mistral", "none", "effort=none;", ""),
        ("harmony", "xhigh", "effort=high;", "final<|message|>Hi<|end|><|start|>assistant"),
        ("harmony", "none", "effort=low;", "analysis<|message|><|end|><|start|>assistant"),
    ],
)
async def test_reasoning_effort_reaches_the_prompt(
    install_family, gateway, sdk, name, effort, expected_start, expected_end
):
    model = await install_family(name)
    await sdk.chat.completions.create(**CHAT | {"max_tokens": 1}, reasoning_effort=effort)
    prompt = model.decode_tokens(gateway.engine.requests[0].prompt_token_ids)
    assert prompt.startswith(expected_start) and prompt.endswith(expected_end)


@pytest.mark.parametrize("name", ["xml", "harmony"])
async def test_history_that_the_template_would_refuse_or_drop_is_rendered(install_family, gateway, sdk, name):
    model = await install_family(name)
    calls = [
        {"id": call_id, "type": "function", "function": {"name": "echo", "arguments": arguments}}
        for call_id, arguments in (("a", '{"text": "first_call"}'), ("b", '{"text": "second_call'))
    ]
    part = {"type": "text", "text": "question", "cache_control": {"type": "ephemeral"}}
    messages = [
        {"role": "system", "content": "first_rule"},
        {"role": "developer", "content": "second_rule"},
        {"role": "user", "content": [part]},
        {"role": "assistant", "reasoning_content": "thought", "content": "preamble", "tool_calls": calls},
        {"role": "tool", "tool_call_id": "a", "content": "first_result"},
        {"role": "tool", "tool_call_id": "b", "content": "second_result"},
        {"role": "developer", "content": "third_rule"},
    ]
    tools = [{**ECHO_TOOL, "cache_control": {"type": "ephemeral"}}]
    await sdk.chat.completions.create(model=MODEL_NAME, messages=messages, tools=tools, max_tokens=1)
    prompt = model.decode_tokens(gateway.engine.requests[0].prompt_token_ids)
    texts = (
        "first_rule second_rule question thought preamble first_call second_call first_result second_result third_rule"
    )
    assert [prompt.count(text) for text in texts.split()] == [1] * 10
    assert "ephemeral" not in prompt
