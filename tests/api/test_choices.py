"""Requests with several choices, and what the OpenAI SDK's stream helper makes of them."""

import asyncio
import collections
import itertools

import pytest
from openai import AsyncOpenAI

from shardex.errors import NoRouteError, OverloadedError
from shardex.gateway.frontend import batch, output
from shardex.gateway.frontend.logprobs import LogprobEncoder
from shardex.gateway.frontend.tokenizer_cache import TokenizerCache
from shardex.model.selection import SelectedToken
from shardex.model.text.isolated_tokenizer import IsolatedTokenizer
from shardex.model.text.tokenizer import ModelTokenizer
from shardex.registry.manifest_use import MAX_AGE_S, list_used_ids, open_use_table
from shardex.store.revision_clock import RevisionClock
from tests.api.harness import API_KEYS, BLOCK, MODEL_NAME
from tests.api.test_completions import BODY, PATH
from tests.support import wait_until

CHAT = {"model": MODEL_NAME, "messages": [{"role": "user", "content": "a"}]}
CALLS = "".join(f'<tool_call>{{"name": "add", "arguments": {{"x": {number}}}}}</tool_call>' for number in (1, 2))


@pytest.fixture
async def sdk(gateway):
    async with AsyncOpenAI(base_url=gateway.url + "/v1", api_key=API_KEYS["alice"], max_retries=0) as sdk:
        yield sdk


@pytest.fixture(autouse=True)
def select_tokens(gateway, monkeypatch):
    """Give every position a log probability, as the replicas would."""
    monkeypatch.setattr(batch, "ADMISSION_RETRY_INTERVAL_S", 0.01)
    generate = gateway.engine.generate

    async def generate_with_selection(request, sink):
        for position in range(1, len(request.prompt_token_ids) + request.max_tokens) if request.selector else ():
            request.selector.tokens[position] = SelectedToken(500, -position / 8, [(400 + position, -1.0)])
        return await generate(request, sink)

    gateway.engine.generate = generate_with_selection


@pytest.mark.parametrize("choice_count", [1, 4])
@pytest.mark.parametrize("verification", ["sampled", "full"])
async def test_stream_helper_gives_the_buffered_result(gateway, sdk, choice_count, verification):
    options = {**CHAT, "n": choice_count, "max_tokens": 40, "logprobs": True, "top_logprobs": 1}
    options["extra_body"] = {"verification": verification}
    expected = await sdk.chat.completions.create(**options)
    gateway.engine.scripts = [itertools.repeat(500), [BLOCK, *[500] * 40]][:choice_count]  # Choice 1 starts last.
    async with sdk.chat.completions.stream(**options) as stream:
        async for event in stream:
            if event.type == "chunk" and any(each.index == 3 and each.delta.content for each in event.chunk.choices):
                gateway.engine.unblocked.set()
    for choice, expected_choice in zip(stream.current_completion_snapshot.choices, expected.choices, strict=True):
        assert (choice.message.role, choice.message.content) == ("assistant", expected_choice.message.content)
        assert (choice.index, choice.finish_reason) == (expected_choice.index, "length")
        assert choice.logprobs.content == expected_choice.logprobs.content
        assert len(choice.logprobs.content) == 40


async def test_short_choice_does_not_precede_the_opening_that_a_long_one_would_send(gateway, client, monkeypatch):
    first_waits, is_second_sent = asyncio.Event(), asyncio.Event()
    finish_output = output.OutputBuffer.finish_output

    async def finish_second_during_first(buffer, record):
        if buffer._choice_index:
            await first_waits.wait()
            buffer._encoder.wait_for_turn = lambda: asyncio.sleep(0)
            events = await finish_output(buffer, record)
            is_second_sent.set()
            return events
        buffer._encoder.wait_for_turn = lambda: first_waits.set() or is_second_sent.wait()
        return await finish_output(buffer, record)

    monkeypatch.setattr(output.OutputBuffer, "finish_output", finish_second_during_first)
    body = {**CHAT, "n": 2, "max_tokens": 2, "logprobs": True, "stream": True, "verification": "full"}
    choices = [
        choice async for event in client.stream_events("/v1/chat/completions", body) for choice in event["choices"]
    ]
    assert [(choice["index"], choice["delta"].get("role")) for choice in choices[:2]] == [
        (0, "assistant"),
        (1, "assistant"),
    ]


async def test_stream_helper_reports_each_tool_call_as_done(gateway, sdk, model_directory, monkeypatch):
    files = {"tokenizer.json": (model_directory / "tokenizer.json").read_bytes(), "chat_template.jinja": b"{{ tools }}"}
    load = asyncio.ensure_future(IsolatedTokenizer.load_files(files))
    monkeypatch.setattr(TokenizerCache, "get_tokenizer", lambda *_: load)
    gateway.engine.scripts = [[*ModelTokenizer(files).encode_text(CALLS), 2]] * 4
    options = {**CHAT, "n": 2, "tools": [{"type": "function", "function": {"name": "add"}}]}
    async with sdk.chat.completions.stream(**options) as stream:
        events = [event async for event in stream if event.type == "tool_calls.function.arguments.done"]
    assert sorted((event.index, event.arguments) for event in events) == [(0, '{"x": 1}')] * 2 + [(1, '{"x": 2}')] * 2
    for completion in (stream.current_completion_snapshot, await sdk.chat.completions.create(**options)):
        results = [
            (each.message.content, len(each.message.tool_calls), each.finish_reason) for each in completion.choices
        ]
        assert results == [(None, 2, "tool_calls")] * 2


@pytest.mark.parametrize("fields", [{}, {"echo": True}, {"echo": True, "stream": True}])
async def test_log_probabilities_are_encoded_in_parts(client, monkeypatch, fields):
    token_counts, iteration_count, encode_tokens = collections.Counter(), 0, LogprobEncoder.encode_tokens

    def count_tokens(encoder, position, token_ids):
        token_counts[iteration_count] += len(token_ids)
        return encode_tokens(encoder, position, token_ids)

    monkeypatch.setattr(LogprobEncoder, "encode_tokens", count_tokens)
    body = {**BODY, "prompt": [5] * 200, "n": 4, "max_tokens": 200, "logprobs": 1, **fields}

    async def list_choices():
        if body.get("stream"):
            return [choice async for event in client.stream_events(PATH, body) for choice in event["choices"]]
        return (await client.post_json(PATH, body))["choices"]

    task = asyncio.create_task(list_choices())
    while not task.done():
        iteration_count += 1
        await asyncio.sleep(0)
    parts = [choice["logprobs"] for choice in task.result() if choice["index"] == 3 and choice["logprobs"]]
    expected = [-position / 8 or None for position in range(0 if fields else 200, 400)]
    assert [value for part in parts for value in part["token_logprobs"]] == expected
    assert max(token_counts.values()) <= 2 * output.MAX_PART_TOKEN_COUNT


async def test_text_offset_counts_characters(client):
    prompt = "ba \U0001f600 ko ma"
    body = {**BODY, "prompt": prompt, "echo": True, "logprobs": 0, "max_tokens": 0}
    logprobs = (await client.post_json(PATH, body))["choices"][0]["logprobs"]
    tokens = list(zip(logprobs["tokens"], logprobs["text_offset"], strict=True))
    assert {prompt[offset] for token, offset in tokens if token.startswith("bytes:")} == {"\U0001f600"}
    assert all(prompt.startswith(token, offset) for token, offset in tokens if not token.startswith("bytes:"))


async def test_waiting_choice_waits_for_a_route(gateway, client):
    gateway.engine.scripts = [[400] * 3, *[[NoRouteError("no reachable member")]] * 5]
    body = await client.post_json(PATH, {**BODY, "n": 3})
    assert [choice["finish_reason"] for choice in body["choices"]] == ["length"] * 3


async def test_waiting_choice_fails_without_a_route_for_too_long(gateway, client, monkeypatch):
    monkeypatch.setattr(batch, "ADMISSION_TIMEOUT_S", 0.05)
    gateway.engine.scripts = [[400] * 3, *[[NoRouteError("no reachable member")]] * 10_000]
    body = await client.post_json(PATH, {**BODY, "n": 3})
    assert [choice["finish_reason"] for choice in body["choices"]] == ["length", "error", "error"]


async def test_waiting_choice_does_not_time_out_behind_a_running_one(gateway, client, monkeypatch):
    clock = itertools.count(step=batch.ADMISSION_TIMEOUT_S / 4)
    monkeypatch.setattr(batch, "get_monotonic_s", lambda: next(clock))
    gateway.engine.scripts = [[400] * 3, [400, BLOCK, 400, 400], *[[OverloadedError("full")]] * 10]
    task = asyncio.create_task(client.post_json(PATH, {**BODY, "n": 3}))
    await wait_until(lambda: not gateway.engine.scripts, 10)
    gateway.engine.unblocked.set()
    assert [choice["finish_reason"] for choice in (await task)["choices"]] == ["length"] * 3


async def test_manifest_is_reported_in_use_until_its_last_request_ends(gateway, client, registry, packed_model):
    manifest, table = packed_model.manifest, open_use_table(registry.store)

    async def is_in_use():
        await registry.refresh()
        await gateway.api.use_reporter.report_changes()
        await table.refresh()
        return manifest.manifest_id in list_used_ids(RevisionClock(table, MAX_AGE_S))

    assert await is_in_use()
    gateway.engine.scripts = [[400] * 3, [BLOCK, 400, 400, 400]]
    task = asyncio.create_task(client.post_json(PATH, {**BODY, "n": 2}))
    await wait_until(lambda: not gateway.engine.scripts, 10)
    await registry.unpublish(MODEL_NAME, manifest.content.signer_id)
    assert await is_in_use()
    gateway.engine.unblocked.set()
    await task
    assert not await is_in_use()
